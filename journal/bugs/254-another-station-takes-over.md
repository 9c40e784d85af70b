# 254: another station took a feed over after a second of silence

Its samples were logged at full weight, and the true station was dropped when it returned.

**Cause.** A stream's signature expired. It was also not checked for packets that were waiting when the first was taken.

**Fix.** A receiver keeps to the stream whose samples it took first. It says so when it first leaves another out, and each second in which there is nothing else.

**Test.** `radio/tests/system/packets/another_antennas_samples_are_left_out.py`, and `Packets.AnotherStationIsNotMixedInEvenIfTheFirstIsSilent`, which replaces a test that asked for the takeover.

**Cost.** A digitiser that is replaced by one with another address or station needs its receiver restarted.

**Found by** the review that listed the known bugs at c29404f.
