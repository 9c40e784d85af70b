# 520: a follower went on in a folder that had been put back from a backup

**How it showed.** `read --follow --dir` waited while the folder was restored and fed other samples. It exited 0 with rounds of two histories.

**Cause.** Each time that the folder's cluster stopped or started, the reader forgot the plan under which it had given out rounds.

**Fix.** It keeps that plan, and exits 1 unless the new one has the input of all that it has given (`linux/cluster/cluster_reader`).

**Test.** `tests/system/recovery/follower_refuses_a_restored_folder.py`.

**Cost.** After a restart a follower waits until the feeds are sealed. It also stops if the same samples are fed again, since it cannot tell.

**Found by** an independent tester of the operator's tools.
