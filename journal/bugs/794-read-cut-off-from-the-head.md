# 794: A plain `read` that is cut off from a log's head cannot end

**Open.** A client reaches every machine but the log's head: `read` gives the rounds, and then exits 1, which takes minutes if the packets are dropped in silence. Give `--to`, or read from another machine.

That falls short of P1 and B15, and is what is left of W13 for clients. Nothing is wrong or lost.

**Cause.** Only the head knows that no more has been acknowledged. `feed` reaches it through any other member, but a reader's question has no such detour.

**What was tried.** Nothing was built: the detour for readers needs a new message. To take the coordinator's count for the end would be a wrong answer, since that is a report old.

**Test.** `tests/system/logs/read_cut_off_from_the_head_ends.py`, which is expected to fail.

**Found by** the list of promises, as the known limit W13.
