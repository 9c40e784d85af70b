# 384: `forget` exited 2, though it had taken effect

**How it showed.** Once, in the promise check. It takes a machine that is up with a new disk, and an answer that is lost or late.

**Cause.** Only the coordinator's handler remembered that the order was for the former disk. Sent again, it seemed to be for the machine, which is up.

**Fix.** The request itself says so.

**Test.** `SecondTries.ForgettingAFormerDiskSucceedsThoughItsFirstAnswerIsLost`. That the one sighting had this cause is inferred; its record was not kept.

**Cost.** One more field in a request.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
