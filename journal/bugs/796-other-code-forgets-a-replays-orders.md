# 796: `--other-code` forgot the orders that a correlator's replay had been handed

A replay of that replay had other bytes, and its audit said `different`.

**Cause.** The parameters are read from the text again, but for those that a handover has filled in. Those were taken to be the ones that are text, and orders are a list of integers.

**Fix.** A handover names its parameter.

**Test.** `radio/tests/system/correlator/other_code_keeps_a_replays_orders.py`, which was seen to fail before.

**Found by** its author, while fixing [825](825-like-a-replay-keeps-old-orders.md).
