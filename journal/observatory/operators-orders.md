# Dead antennas and corrections go through the log

A logged feed must supply every round, and no timeout may decide what a round holds. So something has to write a dead antenna's rounds, and a person has to decide that it should.
These were choices of design; nothing here was built twice.

**A dead antenna.** A control message saying "ignore antenna 3" is not enough: the graph would still wait for that feed's frames, and teaching the runtime to skip
a feed would put a second kind of agreement beside the log. So `operate` logs flagged frames in the antenna's own feed. The log is write-once, which
settles the race if the antenna was alive after all: one of the two writers is refused. The cost is that a dead antenna takes as much disk as a live one.

**Corrections.** They could ride in each antenna's frames, but those are exactly 4 KB of samples and come from recorders that we do not control. They have a feed of their own,
on links with the antennas' delay, so round `r` means the same on both. A frame holds one correction with the round from which it holds, and filter banks keep those
that are still to come in their state. Had `operate` held them until their round, its crash would lose an order that the operator thought was given, and 512 antennas could not
change in one round. The cost is that something must keep that feed going. At first that was `operate`; now it is [the cluster](a-silent-antenna.md), which may also be told to flag by itself.

**How far to write.** By the wall clock, `operate` would flag rounds that an antenna could still have supplied, and be useless with recordings. It follows the slowest antenna that is
not missing, since the graph can get no further than that one anyway.
