# The clocks follow the antennas

## The problem

A live run is always behind its schedule: the antennas start after `submit`, and a log acknowledges late and in bursts. So every clock was told to hurry, emptied its
inputs, and ran each frame as it came. On 16 real machines, greedy pacing stalls the observatory on 99% of its ticks, and elastic then ran the same code. The one place
where the clocks were wanted was the one where they did nothing.

## The options

| | |
|---|---|
| Treat the feed as one more link. | Only the input node would hold back. The schedule pulls every other node forward, so the links after it still run empty. |
| Put the feed's rate in the floor, corrected by its backlog. | That closes a loop through the whole graph, 40 hops of 4 ms with a claim held for 150 ms. Its gain would have to be tiny. A client that waits for output would be slowed, and so slow the floor, and so on down. |
| Let the input node measure how late its frames come, and spread that with the beacons. | It cannot tell a late feed from a pump that is catching up, so it would brake a recovery. A falling maximum also spreads badly. |
| **Let the coordinator measure how late the logs' commit marks are, and hand that out with the schedule.** | It never looks at the graph, so there is no loop. It reaches every node within two reports, however deep the graph. |

Only the last was built; the objections to the others are reasoning. It costs the staleness of a report, up to 25 ms of latency. Without a coordinator the lag stays as it is.

The lag (`src/clock/feed_lag.hpp`) is the greatest lateness seen, forgotten at 2% of real time. It rises only while the feed is *steady*, which is
within an allowance of its least lateness in the last second or two. So a feed that stops is not waited with, and the graph drains as it must. The lag is an aim and
not a limit: a node that is ahead of it goes on at a quarter of the rate. A feed whose rate is far from the schedule's is never steady, and is run as it comes.

The rings between a node and its log are now as deep as its links, since a node has only the slack of its shortest ring.

[against-greedy.md](against-greedy.md#on-real-machines) has the results. The first run of the correlator stalled on 0.0% of its ticks, and no constant was tuned after it.

## What was in the way

- **Checkpoints of a deep loop.** The observatory first managed 4,200 to 6,000 rounds/s on 16 machines, at bound 2,048. Its calibration loop and cross links hold 34 delays of frames, or 140 MB,
  in every checkpoint, and one machine copied and sent that as often as it could. Cuts now come no faster than 40 MB of such frames a second, and a node copies them once
  where it had gathered them first. A rewind of such a graph goes back further, by up to 4 s. Flat out, each checkpoint still leaves a gap of about half a second; on a schedule the links hide it.
- **The reader.** The rate then stuck at 9,000, and status blamed a feed. The campaign's antennas keep near its reader, and the reader, which follows two outputs of 4 KB over one socket each, was
  the limit. With outputs of 256 bytes the same machines gave 15,000. The figures for the observatory and the chain are with those, so that it is the graph that is tested.
- **Branches.** On 64 machines the 900 nodes still stalled on 64% of their ticks, with 48% centred, since 816 were in [branches](../frames/cache-and-cores.md), which keep their links empty so as to
  borrow warm memory. Links of over 2 MB never could borrow. On a schedule such a machine now has no branches: 0.0% and 100%, with no more CPU.
- **Thin links.** `check` first named bound 1,024 for the correlator on 64 machines. That held in one run, and in the next fell behind with 20% stalled. Trunks gather for at most a quarter of a delay, so a short one means more
  packets, and `check` now adds the gathering time. The hosts were getting busier just then, so we did not show that this was the cause.

## What is left

Flat out, the limit is usually a network or a disk, which has no capacity to announce. The clocks are then held up on most ticks, and say so. A floor that learnt the rate of delivery,
as BBR does, could steer there too.
