# 802: After `forget` of a former coordinator's disk, other bytes were acknowledged for saved rounds

The agent had been restarted without `--coordinate-only`, and had taken input together with one other machine. Both were then lost with etcd.

**Cause.** The fix of [761](761-absent-coordinators-bar-every-run.md) believed the records that were left, which said that it took no work. Those that knew better were on the missing disks.

**Fix.** That fix is undone.

**Cost.** 761 is open again.

**Test.** `tests/system/recovery/promoted_coordinator_hides_no_acknowledged_rounds.py`, which its finder saw fail with that fix in place.

**Found by** an independent tester, who attacked the fix of 761.
