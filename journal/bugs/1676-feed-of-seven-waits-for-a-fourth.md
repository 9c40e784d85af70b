# 1676: In a large cluster a feed no longer goes on when a third is back

**Open.** All but two of 16 or more machines go off at once, and one returns. The feed waits for a fourth, though its head never stopped, so live samples beyond `--hold` are lost. Start or add a fourth.

**Promise.** F11.

**Cause.** The [pledge](../recovery/pledges.md) binds until four disks know of its withdrawal, so `pledge_allows` refuses the mirror of three. No design has both that mirror and the fix of [712](712-one-absent-disk-holds-a-recovery-up.md).

**What was done.** It was found on seven machines, and the simulator met it there too. So the fix of 712 is undone below 16 machines. From there up we judge 712 the worse:
one machine that stays off is usual, and to be left with just three is not. The number is a judgement, and was not measured.

**Tests.** `tests/system/logs/feed_of_seven_goes_on_when_a_third_is_back.py`, and `feed_of_sixteen_goes_on_when_a_third_is_back.py` beside it, which is expected to fail.

**Found by** a tester of the core's fixes.
