# 321: A run was forked though one version could stand in for both

One history had trimmed a little more output, and the other had a longer `--retain`. A run with no feed got a fork.

**Cause.** Of two versions with the same input, the one that had trimmed more was always the one to keep. That lacked rounds, so by [171](171-pin-lost-to-a-stale-history.md)'s rule both stayed.

**Fix.** They are then joined the other way round, and an output is not given up for one that lacks rounds which it must keep.

**Test.** `Reconcile.AVersionThatHasTrimmedMoreGivesWayToOneThatMustKeepThoseRounds`.

**Found by** the simulator, `--operators --shifts`, seeds 1120 and 1207, after the fix of 171.
