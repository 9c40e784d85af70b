# 1677: Former coordinators that went on alone are taken to hide no input

The workers are off and forgotten, and a run goes on with two agents that had only coordinated. Those are lost with etcd, and the workers return. After `recover`, and `forget` of the two, other bytes are acknowledged for the same rounds. No disk is restored.

**Promise.** E17 and F6. It is [802](802-former-coordinator-is-given-up.md) again, and new with the fix of 761.

**Cause.** `release_withdrawn` frees the bystanders when no other machine is left, though no other disk knows. The forgotten disks still list them, and `may_hide_input` believes that.

**Fix.** The [pledges](../recovery/pledges.md) were undone.

**Cost.** [712](712-one-absent-disk-holds-a-recovery-up.md) and 761 are open again.

**Test.** `tests/system/recovery/former_coordinators_that_went_on_alone_bar_the_run.py`.

**Found by** a tester of the core's fixes.
