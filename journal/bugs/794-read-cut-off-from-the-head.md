# 794: A plain `read` that was cut off from a log's head could not end

A client reached every machine but the log's head. `read` gave the rounds, and then exited 1, which took minutes if the packets were dropped in silence.

**Cause.** Only the head knows that no more has been acknowledged. `feed` reaches it through any other member, but a reader's question had no such detour.

**Fix.** While the head does not answer, every other question goes to another member, which puts it to the head and passes the answer back. That answer is as fresh as a direct one.
We had thought that this needed a new message. It does not, since an epoch has only one head, and any other machine that is asked can only mean to pass it on.
To take the coordinator's count for the end would be a wrong answer, since that is a report old.

**Cost.** Such a `read` still waits 4 s for the head first.

**Test.** `tests/system/logs/read_cut_off_from_the_head_ends.py`, which failed until this fix.

**Found by** the list of promises, as the known limit W13.
