# 560, 561: A follower that was paused went on in another history

It had read beyond where a feed was then sealed, by `seal --accept-loss` or after a folder was put back. It woke, and exited 0 with rounds of both.

**Cause.** Its plan may lag, so what it had read since it last saw etcd could have come from a later epoch of the feed, and was not held against the seal.

**Fix.** It is, if the log that it reads has itself ended the reader's epoch short of that (`has_cut_off`).

**Tests.** `tests/system/recovery/paused_follower_fails_across_a_short_seal.py` and `tests/system/recovery/paused_follower_refuses_a_folders_snapshot.py`.

**Cost.** A follower also exits 1 if it sleeps through two failures: one that seals a feed, and a later one that loses the output's machines.

**Found by** an independent tester of the operator's tools, who attacked the fixes of 520 and 526.
