# 4108: One lost packet stopped a feed whose standbys could not start

**Found** by a trial, in which only one machine of six had the digitisers' interface.

**Cause.** A receiver that had never started denied nothing, and was awaited for 10 s. Another machine was tried every 3 s.

**Fix.** A stream says so if it has no process, its last one failed, and it has never had a sample. The head then treats it as closed.

**Not taken.** "It has never heard" alone would do for a receiver that is frozen, too, and that may have packets in its socket.

**Test.** `Receiving.StandbysThatCannotStartAreNotAwaitedAtAGap`, in `tests/sim/failover/receivers_test.cpp`.
