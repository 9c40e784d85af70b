# 916: one stray packet before the digitiser began barred the true station at every receiver

**Cause.** The first packet that was taken fixed a receiver's stream for good.

**Fix.** One or two packets that nothing follows for half a second fix nothing.

**Test.** `tests/bugs/916_*.py`, which was seen to fail without the fix.

**Cost.** Their samples stay in the log, since a receiver without `--station` cannot know better when they come.

**Found by** an independent tester, who attacked the fix of 880.
