# 816: A stage that lacked memory everywhere was still tried for ever, if another part of the graph moved on

All parts were rewound once a second.

**Cause.** The count of [813](813-stage-short-everywhere.md) began anew whenever any part had a new checkpoint.

**Fix.** It does so only when the hindmost has.

**Test.** `tests/system/failover/stage_short_everywhere_fails_beside_another_part.py`.

**Found by** an independent tester, who attacked the fix of 813.
