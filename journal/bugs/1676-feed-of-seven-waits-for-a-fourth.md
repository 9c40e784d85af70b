# 1676: Among seven machines a feed no longer goes on when a third is back

**Open.** Five of seven machines go off at once, and one returns. The feed waits for a fourth, though its head never stopped, so live samples beyond `--hold` are lost. Before the fix of 712 the feed went on, and in the test so did the output.

**Promise.** F11, and docs/limits.md: "Bring a third back".

**Cause.** The pledge binds until four disks know of its withdrawal, so `pledge_allows` refuses the mirror of three. [Its entry](../recovery/pledges.md) lists that as a cost.

**Test.** `tests/system/logs/feed_of_seven_goes_on_when_a_third_is_back.py`.

**Found by** a tester of the core's fixes.
