# 322: A machine's own disk was refused as another cluster's

It had saved a plan while its cluster listed only one machine, and had stopped before it was listed itself.

**Cause.** The fix of [170](170-disk-of-a-lone-machine.md) took every unknown disk with such a plan for a stranger's.

**Fix.** It is one only if the plan is not of this cluster's history.

**Test.** `AnotherCluster.APlanFromWhenThisClusterHadOneMachineMakesNoStranger`.

**Found by** the simulator, `--analysts`, seed 150.
