# 385: a replay that had ended said that somebody had stopped it

**How it showed.** etcd was lost while the command waited for the last copies. It exited 1, with every round saved.

**Cause.** That wait took over any status, also the blank one of a suspended cluster.

**Fix.** It keeps the last one in which the run had ended (`await_seals`).

**Test.** `tests/system/archives/ended_replay_succeeds_though_etcd_is_lost.py`.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
