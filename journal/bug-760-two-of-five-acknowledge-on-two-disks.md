# 760: With only two of five or more machines up, input is acknowledged on two disks

**Open.** All but two machines are down, the feed goes on, and both of those disks are lost before a third machine returns: that input is lost. Stop the senders while only two are up, or bring a third back at once.

Status is not clean meanwhile. If both disks come back old and etcd is lost too, nothing shows the loss.

**Cause.** Two machines can only make a pair, and [320](bug-320-five-machines-with-one-down.md) let it go on, since the graph is promised to run on any two. No design keeps both that promise and promise 5.

**What was tried.** A feed's epoch was not opened on a pair while five or more are in service: two lines in `LogSteering::wake`. The feed then waits for a third machine, or for `forget` to make the cluster smaller.
Fifteen simulated tests feed such a pair, and failed. It also needs a reason in status, and three copies of what a seal takes in. That is the fix that is left to make.
Its cost is that live samples beyond a receiver's hold are lost for certain while only two machines are up.

**Test.** `tests/bugs/760_*.py`, which is expected to fail.

**Found by** its author, while fixing 586.
