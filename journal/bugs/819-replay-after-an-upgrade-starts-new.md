# 819: After an upgrade, a replay through a correlator's own file started its stages new

`replay --graph --from 5000` exited 0, and a fifth of its rounds were not the run's.

**Cause.** A built-in stage had gained a parameter, whose fallback was in the given graph and not in the run's. [620](620-new-parameter-makes-another-graph.md) allowed for that only in plugins.

**Fix.** The run's text is also read with this release's built-in stages before the two are compared. If they then differ only in plugins, the replay keeps the run's own built-in stages, which understand its checkpoints.

**Test.** `radio/tests/system/correlator/replay_after_an_upgrade_starts_from_the_checkpoint.py`, which was seen to fail before.

**Cost.** Such a replay needs `--other-code` to get this release's built-in stages. One that an earlier release began with `--graph` may be refused as another graph; delete it, and replay again.

**Found by** an independent tester of the operator's tools.
