# 1680: A machine that has just joined releases a pledge

**How it showed.** While the workers are off, a run goes on with two agents that had only coordinated, and a new spare. Those are lost with etcd, and the workers return. After `recover`, and `forget` of the two, other bytes are acknowledged for the same rounds. No disk is restored.

**Promise.** E17 and F6. Before the fix of 761 the run took no input.

**Cause.** `release_withdrawn` counts any disk that knows of the withdrawal, even one that joined after it. The disks that have the pledge given have never heard of that one, so a recovery does not miss it.

**Fix.** The [pledges](../recovery/pledges.md) were undone.

**Cost.** [712](712-one-absent-disk-holds-a-recovery-up.md) and 761 are open again.

**Test.** `tests/system/recovery/spare_does_not_release_former_coordinators.py`.

**Found by** a tester of the core's fixes.
