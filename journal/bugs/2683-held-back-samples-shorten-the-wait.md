# 2683: A receiver's first seconds counted towards the wait for it

**Cause.** A stream is awaited for 10 s from when it last moved, and one that is being proven does not move. So a receiver that froze or was cut off just after it began was given up to 2 s less. Its samples were kept, but flagged in the log.

**Fix.** Up to 3 s in which it was seen to hear do not count. One that hears and never settles anything is still given up.

**Found by** `--sources` seed 314926, once the simulator's receivers held their first samples back.

**Test.** `Receiving.TheTimeForWhichAReceiverHeldItsSamplesBackDoesNotShortenTheWaitForIt`, in `tests/sim/failover/receivers_test.cpp`.
