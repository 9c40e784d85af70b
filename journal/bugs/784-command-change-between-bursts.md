# 784: a change of command lost samples if the packets came in bursts

**Cause.** Between two bursts a receiver says that it gets no packets, and an outdated one that said so was ended at once, at the head and the standby together.

**Fix.** The head's keeps its turn until it has had none for 10 s.

**Test.** `tests/system/sources/command_change_between_bursts_loses_no_sample.py`, which was seen to fail without the fix.

**Cost.** A change that is made just after an antenna has fallen silent takes up to 10 s at the head. For the standby, see [950](950-change-to-a-new-address-waits.md).

**Found by** an independent tester of the clients and connectors.
