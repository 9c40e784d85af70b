# 1361: A receiver flagged an outage for which the other had the samples

**Found by** a review of the clients, in the code.

**Symptom.** Of two receivers that were started by hand, one had an outage. The other was filling it in, and logged a few invalid frames or stood for a second. The rest of the outage was flagged.

**Cause.** One round of flags at the log's end was taken for the attendant's work, and a quarter of a second without growth for the other receiver's end.

**Fix.** Whoever has logged samples in the outage is waited for until the log has stood for half of `--hold`. Growing flags end the wait only if the graph has an attendant, and eight rounds spread over the last two seconds are all flags.

**Cost.** If the other receiver dies while it fills an outage, the feed stands for 5 s.

**Test.** `radio/tests/system/packets/outage_is_left_to_a_receiver_that_is_behind.py`.
