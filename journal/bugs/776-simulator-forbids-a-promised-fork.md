# 776: the simulator took a fork that the documents promise for a false alarm

**How it showed.** `--operators --shifts`, one seed in about a thousand: `noon-fork-eeef is a fork of no run that takes input`.

**Cause.** One history had trimmed an output that the other kept for a longer `--retain`. [runs.md](../../docs/runs.md#two-versions-of-a-run) says that both are then kept, as they were. The referee's rule is older than that.

**Fix.** It allows a run without feeds a fork only if one of the two keeps rounds that the other has trimmed, for a pin or a longer retention that the other never heard of (`sim/operators/ledger`).
Such a fork may stay while it has output from before the run's first round. The system is unchanged.

**Test.** The seed, with the code that it was found on. Later changes have moved its draws.

**Found by** the simulator, seed 1038048.
