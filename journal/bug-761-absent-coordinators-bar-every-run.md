# 761: If two agents that only coordinate were lost with etcd, no run ever took input again

Not even after `forget` of both, though every disk with rounds had been heard.

**Cause.** Two disks that are given up may hide acknowledged rounds, and theirs counted like any.

**Fix.** A recovery notes which disks had no work in any record that it has seen. To give one of those up hides nothing.
It still waits for two of them until they are forgotten, since they may know of an order, such as a pin, that no other does.

**Cost.** The cluster's record lists such a disk as given up at 0 while it is unheard. No field has changed.

**Test.** `tests/bugs/761_*.py`, which was seen to fail without the fix.

**Found by** an independent tester of recoveries.
