# 2302: No receiver starts without etcd

**Open.** After a power cut that takes etcd, the sky is lost until `recover`.

**Cause.** An agent starts sources only under a plan that is in force.

**Attempt.** Commit a5b04e0d ran live receivers from the plans in the machine's folder, and passed the test that it added.
With it, `--operators` seed 441 broke `finishes`: an order to an ended run was taken again every 3 s, and never answered. The commit was undone, with its tests.

**Not traced.** That hang is probably older than the attempt, whose timer only reshuffled the seeds. If so it is still there. `tidelock_sim --operators --seed 441` shows it at a5b04e0d.

**Found by** a developer of the spool.
