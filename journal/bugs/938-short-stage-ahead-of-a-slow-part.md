# 938: A stage that lacked memory everywhere was tried again and again, while another part crept on behind it

All parts were rewound once a second, until the slow one had caught up.

**Cause.** Since [816](816-stage-short-beside-another-part.md) the count began anew whenever the hindmost part had a new checkpoint, though that need not be the stage's part.

**Fix.** A shortage is forgotten only once every part has passed its round, or at an operator's order.

**Test.** `tests/system/failover/stage_short_everywhere_fails_beside_a_slow_part.py`.

**Found by** an independent tester, who attacked the fix of 816.
