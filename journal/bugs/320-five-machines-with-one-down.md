# 320: On five machines with one down, acknowledged input did not survive the loss of two

Promise 5 says that among five or more it does. It was known limit W1.

**Cause.** The code was chosen by how many machines took work. With four that was a mirror, acknowledged on two disks.

**Fix.** While five or more are in service and only three or four can be used, a feed is a mirror on all of those, and is acknowledged on three.
A checkpoint that stands in for trimmed input gets three copies likewise. Draining or forgetting a machine makes the cluster smaller, on purpose.
With only two left no code can survive two losses, and since [760](760-two-of-five-acknowledge-on-two-disks.md) the feed waits.

**Test.** `tests/sim/logs/one_machine_down_test.cpp`.

**Cost.** Meanwhile a feed writes four copies, not three. With three machines it waits for the slowest.

**Found by** the list of promises, as a limit that fell short of promise 5.
