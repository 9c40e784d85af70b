# 2981: Part of a second was flagged when a feed's old head returned

**Kind.** Loss. In `feed_that_waits_keeps_the_sky.py late`, on a busy host, 10 to 307 rounds were flags, always from a whole second on. It was two things.

## Both receivers were closed

**Cause.** Two machines heard, and the coordinator closed one. A moment later it wanted that one again, and listed it.
The old process had had its SIGTERM, but was going on to the end of its second, to prove its rate. Its agent reported it with its pid, and as hearing since long before.
So it passed for a proven receiver, and the other was closed, 0.4 to 0.6 s after the first. Both ended at the same whole second, and nobody listened until the new process had started.

**Fix.** A receiver that is to end is no cover, whoever told it. It writes its job's `opening` into its pulse, and 0 after a signal. The agent gives its pid only while that is the present opening,
and the coordinator already counts on none without a pid. The time for which a machine has heard starts again with each process.

| also weighed | why not |
|---|---|
| The receiver says only that it has had a signal. | A starved service may send that long after the stream was opened again. |
| The agent remembers the pid that it closed. | It forgets on a restart, and knows nothing of a signal to `tidelock receivers`. |
| Call such a receiver `absent`. | It does hear, and status would say that it is not running. |

**Wrong guess.** That a receiver drops the part of a second that it holds when it is closed. Its log, with a line for each signal and second, showed that it keeps all of that second.

**Tests.** `Stream.AReceiverThatIsToEndStillHearsButGivesNoPid`, `receiver_that_is_ending_is_no_cover.py`, and `Receiving.AReceiverThatIsListedAgainWhileItEndsRelievesNoOther`.
The simulator's receivers had ended at once, which is why no seed found it.

## The script excused too little for a kill

If the headers state no rate, a second is proven once 64 packets of the next have come, since a frame number beyond the rate may have been overtaken. Until then it dies with a receiver that has no twin.
The script excused exactly one second. So it failed whenever load moved the kill into the first 64 packets of a second: in 4 of 20 runs, at packets 27, 28, 34 and 53.
It now kills once the receiver has kept all but the last second, fails if that never happens, and excuses the same. It still finds the first fault, in 2 of 10 runs.

To prove a second sooner would let a slightly wrong rate into the log. To keep unproven packets in shared memory would save that second, and has not been built.
