# 1908: An output's head that loses only large packets is never replaced

**How it showed.** A graph has links of 8 bytes, and an output of 4 KB. Of five machines, the output's head loses every packet of over 1,500 bytes. Nothing more is saved for as long as that lasts, and `problems` is empty.

**Promise.** The graph runs, and mends failures with no operator, while two machines reach each other.

**Cause.** It is what the fixes of [1605](1605-head-that-loses-large-packets-stays.md) and 1664 leave. Large pings are sent only where a trunk is silent or `commit_wait_ms` is long, and that counts feeds alone.

**Fix.** Large pings are sent while any log that the machine heads has waited a second for its quorum, be it a feed or an output.

**Cost.** None while work goes on.

**Test.** `tests/system/failover/outputs_head_that_loses_large_packets_is_replaced.py`.

**Found by** a tester of the core.
