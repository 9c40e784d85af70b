# 900: Among five machines, a checkpoint on two disks stood in for trimmed input

With three machines off, or their disks full, the graph went on and its input was trimmed. Once those two disks were lost, the run could never compute again.

**Cause.** Two copies of a checkpoint were enough whenever only two machines took work, or had room.

**Fix.** While five or more are in service, a run that trims needs three, for each part of its graph that has a feed. Until then the older checkpoints and the input stay.

**Tests.** `tests/system/failover/checkpoint_survives_two_losses_of_five.py`, and `TwoWithRoom` in tests/sim/logs/two_of_five_test.cpp.

**Cost.** Such a part trims nothing while fewer than three machines are up and have room.

**Found by** an independent tester of the log.
