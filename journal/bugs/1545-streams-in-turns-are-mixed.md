# 1545: Two streams of one host that take turns are mixed in the feed

**How it showed.** Two live streams have one station and the same stamps, and take turns of 300 packets. The feed gets 300 of each, unflagged, the second lot after the receiver has noticed both. With turns of 30 it got 30 of each.

**Promise.** While two streams have other samples for the same time, neither is taken (docs/digitisers.md).

**Cause.** `Rivalry::contradicts` drops all doubt once the stamps have caught up, as after a step back. That is the cost of the fix of [1477](1477-step-back-costs-later-packets.md), which also took the check against mixing out of `Packets.OfTwoStreamsFromOneSenderNeitherIsTakenHoweverTheyTakeTurns`.

**Fix.** That fix is undone, and the check is back.

**Cost.** 1477 is open again.

**Test.** `radio/tests/system/packets/streams_that_take_long_turns_are_not_mixed.py`

**Found by** a tester of the fixes to the sources.
