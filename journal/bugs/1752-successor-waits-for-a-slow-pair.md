# 1752: A log on two machines waits for the slow one, though a third is back

One of four machines had a slow disk for good. Two sound ones were out for a moment, so an output went on with that disk and one other. A successor with a third member was named, and had not taken over two minutes later.

**Promise.** A log on three machines or more goes on without one slow member.

**Cause.** A successor begins at the head's next round, and takes over once the tail has committed all before that. The tail of two needed the slow disk for a backlog of 180 rounds, and that synced one in 0.85 s.
The backlog was far too few bytes for the disk to be set aside.

**Fix.** If the tail keeps its successor waiting, with a round that is 2 s old, the head names its slowest member as a laggard. With no quorum left the tail is sealed at its commit mark, and the writer sends the backlog to the next epoch.

**A wrong guess.** It looked like a deadlock between the two epochs. A trace of the head's counts showed it creeping on.

**Cost.** A log that is that late while it changes its followers may pause for a seal.

**Test.** `tests/sim/logs/slow_pair_test.cpp`, which needs no seed.

**Found by** the simulator, with seed 2710020957 at 5a247431.
