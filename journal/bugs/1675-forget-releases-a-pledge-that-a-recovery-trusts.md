# 1675: `forget` releases a pledge that a later recovery still trusts

Five of seven machines go off and are forgotten, as status advises, and two acknowledge more. After a power cut that takes etcd, the five return, one of the two is old, and the other boots late. `read` exits 0 with half the rounds, and other bytes are acknowledged for the rest. The first bytes come back as a fork.

**Promise.** B13, F6 and R1. It is [581](581-old-disks-hide-an-epoch-among-five.md) again, and new with the fix of 712.

**Cause.** `release_withdrawn` lets a pledge go once `are_too_few_left`, though fewer than four disks know. But `forget` deletes nothing, so the forgotten disks still have it given, and `may_hide_input` believes them.

**Fix.** The [pledges](../recovery/pledges.md) were undone.

**Cost.** [712](712-one-absent-disk-holds-a-recovery-up.md) and 761 are open again.

**Test.** `tests/system/recovery/forgotten_machines_bring_no_stale_pledge_back.py`.

**Found by** a tester of the core's fixes.
