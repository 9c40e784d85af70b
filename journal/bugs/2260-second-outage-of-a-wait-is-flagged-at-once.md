# 2260: A head that was deaf for most of a wait flags what its standby has

**Found by** the test of [2035](2035-deaf-stand-in.md), which failed now and then.

**How it showed.** A feed waits. The receiver in the head's place gets a few packets and goes deaf, so another is started, and hears. The first hears again just before the feed opens. All that only the second had is flagged.
The test showed it only if those few packets came before it had made that machine deaf.

**Cause.** The first has the earliest samples, so it gets the head. The head goes on to the second when the log stands at the first's later outage. A receiver leaves time for that if the outage is from a wait ([2039](2039-waits-for-a-standby-add-up.md)).
But it knew of a wait only by half of its hold being used, and a deaf receiver uses none.

**Fix.** It also goes by the clock, as the coordinator and the agents do: a feed waits once it has been closed for a second. An outage that is still going on when the feed opens counts as well.

**Cost.** The pauses of 2033 and 2039 now also follow a wait that is shorter than half the hold: 1.5 s for each outage, and an answer for each lone gap.

**Test.** `tests/system/sources/deaf_stand_in_is_replaced.py --hears-at-first`.
