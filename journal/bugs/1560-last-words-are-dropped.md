# 1560: A connection drops its last words while the crew has its socket

**How it showed.** `EitherWay.AConnectionMayBeDestroyedInsideItsCallback` failed in 12 of 300 runs under TSan, where the crew takes work at random: the peer got no last message. A busy agent could so close a connection without saying why.

**Cause.** A connection that is destroyed writes what is queued once more, but did not if its sending half was lent. The first guess, a reset because input was unread, was wrong.

**Fix.** A job keeps its messages in the half, and holds a lock for one step at a time. The destructor takes the lock, and seals and writes the rest in order, whether or not the half is lent.

**Cost.** An uncontended lock for each system call of a job, and a list's node for each message that waits for one.

**Test.** `Tcp.LastWordsAreSentThoughTheCrewHasTheSocket`, which failed 20 times of 20 without the fix.

**Found by** the sanitizers' run.
