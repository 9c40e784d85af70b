# 892: The simulator's referee failed on a fork that the cluster had just dropped

Seed 1129 of `--operators --shifts` ended with "run dusk-fork-11e1 has been deleted".

**Cause.** The referee lists the forks, and deletes them one by one. While it deleted the first, the cluster dropped the second, of which the run had all. To ask for that one's status was an error of the referee's.

**Fix.** It passes over a fork that has gone since the list, as it already did a step earlier. The run is still read in full once no fork is left.

**Test.** That seed, which is among CI's, and was seen to fail without the fix.

**Found by** the simulator, seed 1129.
