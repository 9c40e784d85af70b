# 706: A machine with too little memory for a snapshot's copy ended all checkpoints

Status was clean, `--retain` trimmed nothing, and any failure would have replayed the whole run.

**Cause.** The second copy was asked of the next machine, and of no other.

**Fix.** If it has not come after 5 s, and more for a large state, the machine after that is asked as well, for a minute.

**Test.** `tests/system/failover/checkpoints_go_on_beside_a_small_buddy.py`.

**Cost.** On a very slow network a snapshot may be copied twice. If no other machine can hold it either, there is still no checkpoint.

**Found by** an independent tester of the log.
