# 760: With only two of five or more machines up, input was acknowledged on two disks

If both were then lost, so was that input, although among five or more it is promised to survive any two.

**Cause.** Two machines can only make a pair, and [320](320-five-machines-with-one-down.md) let it go on, since the graph is promised to run on any two.

**Fix.** While five or more are in service, a feed takes three machines (`Code::least_machines`). With fewer it waits, and status says for which.
- No epoch is opened on a pair, as a successor either: a drain then waits. A pair that is open when the cluster grows to five is sealed.
- Rounds that a seal takes in count as acknowledged, so they need three whole copies or `w` shards, however few disks have room. Only `seal --accept-loss` makes do with two.
- If only two disks have room, the feed stays on those that are short, and stalls when they are full.
- No straggler is set aside if the feeds need it.

**What this breaks** ([928](928-two-of-five-take-no-input.md)). P1 in the list of promises says that the graph runs while "two machines, most of etcd, and the input are to be had". It still runs on the input that is logged, and its outputs are saved and read,
but it gets no new input. So P1 no longer holds if "the input" includes frames that a sender is waiting to send. No design keeps that together with F1 and F7: a frame that is on two disks cannot survive the loss of both,
so either it is acknowledged though unsafe (F1), or the graph sees it though unsafe (F7), or it waits. Our first rule chooses the last: a failure may cost time, never a right answer.

**Tests.** `tests/system/logs/two_of_five_do_not_acknowledge_on_two_disks.py` and tests/sim/logs/two_of_five_test.cpp. Those in tests/sim/recovery/forks_test.cpp that fed such a pair now see it wait, and drain the cluster to four first.
The simulator's operator forgets a machine when it has destroyed all but two.

**Cost.** Availability. With two of five or more up, nothing is acknowledged until a third is back, or `forget` has left fewer than five. Live samples beyond a receiver's hold are lost meanwhile.
If the last rounds are on those two alone, a plain `read --feed` exits 1 until then. With three up, a slow one of them is put up with.

**Found by** its author, while fixing 586.
