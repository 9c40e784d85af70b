# Cut the graph where its links are empty

## The problem

The starting design checkpoints every node at the same round. That is a consistent cut, but it leaves `delay` frames on
every link, and they are part of the checkpoint: 915 links of 32 frames of 4 KB are 120 MB for the observatory, against
1.6 MB of stage state. A rewind goes back to the last cut, so we wanted five or so a second. Written twice, that is
1.2 GB/s, which is most of the test host's disk.

## The options

| cut | frames to save (of 29,280) | bytes |
|---|---|---|
| the same round everywhere | 29,280 | 120 MB |
| where the graph would come to rest if its sources stopped | 1,088 | 4.5 MB |

Any choice of a round for each node is consistent if it leaves every link holding between 0 and `bound` frames. This is
retiming, from circuit design. The least number of frames is a min-cost flow problem; we did not solve it, because
shortest paths from the sources already empty every link of a tree, and what is left is mostly the frames that circulate
in the calibration loop, which no cut can remove. All feeds are then cut at the same round, which keeps trimming simple.

## When to cut

[Cuts at fixed rounds](cuts-at-fixed-rounds.md) have since replaced what follows.

A fixed grid of rounds needs no coordination, but no one spacing suits a graph that declares 20,000 rounds/s and manages
200, or one with 200 MB in a node; and a slow disk lets unfinished cuts pile up. So the coordinator names the next cut,
about 150 ms ahead at the measured rate, and only once the last is on two disks. If a node has already passed it, the
coordinator tries again further ahead. Without a coordinator there are no new cuts, which delays trimming and nothing
else.

The first version of this went wrong after a power cut on real machines: a new coordinator saw the front jump from 0 to
112,860 in 100 ms, took that for the rate, and named a cut more than a minute ahead. Nothing was lost, but each of the
next three failures replayed further, and the gaps grew from 0.6 s to 2.3 s. The rate is now measured only within a
generation, and a cut that proves too far ahead is pulled in.

Cuts are not recorded in etcd. A piece depends only on the run, the node and the cut, so any copy is as good as any
other, and the coordinator just looks at what the machines say they have. An old disk then has nothing to lie about.

## What we did not foresee

Such a cut is not an instant. On a schedule all nodes are at about the same round, so the deepest reaches its share of
the cut a whole path's delay after the sources do, and at first only one cut was under way at a time. For the observatory as
specified that is about 1,200 rounds, or 60 ms. On 64 real machines with delays of 128 at 2,000 rounds/s it was over 2 s,
and a killed node cost 1.0 s where we had expected 0.3 s. At that commit, 11d9740, a machine cut off for 5 s cost 1.66 s.

Now up to eight are under way, evenly spaced (`coordinator/checkpoints/cut_schedule`). What matters to the reader is how far the
*last* node goes back, since the sources' longer replay overlaps with it. In the simulator, on 40 hops of delay 128 at
2,000 rounds/s, with twelve kills (`tests/sim/failover/cuts_test.cpp`):

| cuts under way | rounds that the last node went back: least, median, most |
|---|---|
| one | 831; 2,774; 5,316 |
| up to eight | 53; 400; 722 |

A graph that a cut crosses within one period, such as the observatory at full speed, still has one, and pays nothing. So
does a graph with a state of over 8 MB, since each cut under way holds a copy of it in memory.

We first thought of naming a cut whenever none was waiting for the disks. On paper that fails once storing a cut takes
longer than the spacing: the pipeline drains completely, and leaves a hole as long as before. A fixed number under way
throttles itself evenly instead. The nodes did not change: each still knows of one cut, and its agent names the next when
the piece arrives.
