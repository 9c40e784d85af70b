# 4628: A board's packets were miscounted

**Symptom.** 61 packets were reported as 7,625.

**Cause.** Each part into which a packet is cut was counted.

**Fix.** The counts are divided by the parts of the last packet, so they are estimates if a board's packets differ in shape. The sequencer decides by its counts, so those were left as they are.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_packets_are_counted_however_they_are_cut`.

**Found by** a trial.
