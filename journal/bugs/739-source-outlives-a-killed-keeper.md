# 739: part of a source outlived its keeper, if that was killed

**Cause.** Only [the keeper](157-source-outlives-its-agent.md) knew the processes that had left the shell's group.

**Fix.** When a keeper dies by a signal, its agent kills every process that has that source's token in its environment.

**Test.** `tests/system/sources/source_ends_with_a_killed_keeper.py`.

**Found by** an independent tester of the clients and connectors.
