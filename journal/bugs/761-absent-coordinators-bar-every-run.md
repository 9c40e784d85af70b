# 761: If two agents that only coordinate are lost with etcd, no run takes input again

**Open.** Two agents with `--coordinate-only`, or one and a worker, lose their disks together with etcd: after `recover` the runs can be read, but take no more input, even after `forget`. Keep such agents off etcd's machines, bring one disk back, or go on as a new run.

**Cause.** Two disks that are given up may hide acknowledged rounds, and theirs count like any.

**What was tried.** A recovery noted which disks had no work in any record that it had seen, and to give one of those up hid nothing. That was undone, since it led to a wrong answer ([802](802-former-coordinator-is-given-up.md)).
A sound fix would give such an agent no work until the other disks know that it may have some. That has not been built.

A [pledge](../recovery/pledges.md) that listed those agents let the runs go on, but gave the wrong answers 1677 and 1680, and was undone.

**Test.** `tests/system/recovery/absent_coordinators_bar_no_run.py`, which is expected to fail.

**Found by** an independent tester of recoveries.
