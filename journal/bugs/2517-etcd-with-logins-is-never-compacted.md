# 2517: An etcd with logins is never compacted

**How it showed.** From 3.4.42, 3.5.28 and 3.6.9 on, etcd lets only root compact. With the guide's logins every request was refused and nothing said so. It filled within 3 to 21 days, and then no failure was mended.

**Cause.** The answer was thrown away. Each refusal also counted as a failure of that member, so the coordinator turned to the next every ten seconds, alive or not.

**Fix.** The guide starts etcd with `--auto-compaction-mode=revision --auto-compaction-retention=256`, which needs no login. A writer whose compaction fails reads the revision 32,768 back.
If that is still there nobody compacts, and status says so, with the two options. A refusal blames no member.

**Not chosen.** The root role for agents undoes what the logins are for. Periodic compaction goes on while no agent runs, and would destroy the history from which `SignedStore` digs up a record that was overwritten.
A limit in time would start again with each coordinator; 32,768 revisions are about 25 minutes, and etcd compacts every five.

**Test.** `tests/system/recovery/etcd_that_nobody_compacts_is_a_problem.py`, with a proxy that refuses. With logins on, 3.4.23 compacted itself to 256 revisions within 310 s under those options. The fix has not been run against an etcd that is new enough to refuse by itself.

**Found by** a review of the deployment guide.
