# 997: A fork takes a pin along if the run has trimmed the start of its span

**Open.** A rack that is recovered alone is given a pin that begins in rounds which the absent machines have trimmed, and ends in rounds still to come: when they return the pin is lost, and those later rounds are trimmed too. Pin again once every machine is back.

**Cause.** The fix of [996](996-fork-takes-a-pin-on-rounds-to-come.md) gives the run only those pins of which it has trimmed nothing.

**What was tried.** Nothing beyond that. To give the run the rest of the span is left to try.

**Test.** `tests/system/recovery/pin_whose_start_was_trimmed_keeps_the_rest.py`, which is expected to fail.

**Found by** an independent tester, who attacked the fix of 996.
