# 908: A deaf standby that was cut off from a sound head had that set aside, and samples were lost

**Cause.** The first fix of [789](789-cut-off-standby-stays-warm.md) had the two probe each other, and the choice between two that are cut off does not ask who has the samples.

**Fix.** That fix is undone.

**Test.** `tests/system/sources/deaf_standby_spares_the_head.py`, which its finder saw fail with that fix.

**Found by** an independent tester, who attacked the fix of 789.
