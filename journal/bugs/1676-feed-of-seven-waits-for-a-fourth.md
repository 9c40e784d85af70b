# 1676: Among seven machines a feed no longer went on when a third was back

All but two of seven machines go off at once, and one returns. The feed waited for a fourth, though its head never stopped.

**Promise.** F11.

**Cause.** The [pledge](../recovery/pledges.md) binds until four disks know of its withdrawal, so `pledge_allows` refuses the mirror of three. No design has both that mirror and the fix of [712](712-one-absent-disk-holds-a-recovery-up.md).

**Fix.** The [pledges](../recovery/pledges.md) were undone. At first they were only confined to 16 machines or more.

**Cost.** [712](712-one-absent-disk-holds-a-recovery-up.md) and 761 are open again.

**Test.** `tests/system/logs/feed_of_seven_goes_on_when_a_third_is_back.py`.

**Found by** a tester of the core's fixes.
