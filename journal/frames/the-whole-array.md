# The whole array

## The question

128 antennas on 150 machines [keep up with a bare program](faults-on-real-machines.md). Does that hold at 512 on 600?
One host has counted that cluster's messages, and the simulator has failed its machines, but neither can carry its 42 GB/s, or draw the slowest of 600 real machines.
So: flat out in turn with the bare program, and then three minutes through a frozen node, a killed one, a lost machine and a lost rack, with an audit.

No more than 500 machines could be had, so it was 428 antennas on 499 of 3 cores, in racks of 20, and one of 8 cores for etcd and the readers. The first attempt collapsed, and the second asked whether the causes that it showed were the only ones.
They took 517 and 367 core-hours. Each machine also sent every other a datagram every 12 s, since these tunnels are slow to wake. Every byte of every run below was checked.

## The first attempt, at fe7da520

The median machine moved 1.2 Gbit/s each way. The bare program made 10,236 and 10,426 rounds/s.

| run | saved | longest gap, s | rewinds |
|---|---|---|---|
| flat out, three times | 4,935; 5,133; 5,130 | 3.8; 3.4; 3.7 | 5; 18; 8 |
| 20 s at 7,200 | 7,253 | 0.27 | 0 |
| three minutes at 7,200, with the four faults | 3,426 | 14.9 | 84 |

The last ended 95 s behind, and its audit was refused, since the span had been trimmed. It had begun to fail 10 s before the first fault.

### Wrong guesses

- **The machines stand still.** A loop that slept for 20 ms on each was never 0.3 s late.
- **Their reports are stuck.** On three that were set aside as silent, the connection to the coordinator never paused for 0.5 s. It was their watchers that missed them.
- **The coordinator is saturated.** Its host's profile showed one whole core, but that included three readers. `CutKeeper::gather` was its largest cost, and has been cut since.

### The cause

The same machines went down again about 2.2 s after each return, which is three pings and the second that a complaint must last. We had no log of the verdicts' causes, so this is inferred from that.
An engine that moves goes back by up to 60,000 rounds, and 428 trunks each send it as much as its link holds: 400 MB at once, or 2.6 s of its network. Its pings wait behind that.
So it, or the peer that complained, is called cut off. Its nodes go to the emptiest machine, which is the last to have come back, and that is flooded in turn.
On 150 machines the same flood came from a third as many trunks, into a network over twice as fast.

Meanwhile no slow machine was ever relieved, since a recovery anywhere excused all of them for 4 s.

## What was changed

| change | why |
|---|---|
| Among eight trunks or more, a deep link has at most 3/8 of its lead on the way, and asks for credit when that is used up. | The flood is 72 MB. With a quarter of a lead, and asking a message early, a machine of the simulator's 12 sent 274 messages a second, where its test allows 200. |
| A machine whose reports still come gets 4 ms more for each machine over 32, up to 2 s, from its watchers, and about as much again from the pings. | Among 500, a pair that is truly cut apart now takes about 6 s to find, and not 2.2. A machine that dies or freezes is found as soon as before. |
| [Only the cells that recover are excused.](../recovery/slow-paths.md) | Among hundreds, some recovery is always recent. |

We thought of pacing the senders instead, but a pace does not follow the network's speed; and of shrinking the sockets' buffers, but the simulator would not have run that.

## The second attempt, at 6e3b8f30

[Another entry](earlier-figures.md#real-machines-from-3c5bf2ec-to-3f9b21ff) has its figures: 0.99 of the bare program, where the first had 0.50, and no rewind but for a fault.
The changes were not measured apart, and that commit has others too, such as fewer syncs. These were also other machines, with a network 1.5 times as fast, which alone shortens the flood. So we cannot say how much of the gain is whose.

## What is left

No slow machine was relieved in this run either. m354 sent and headed ant24, and lost 0.6 s a second for 16 s. m25 sent ant76 to m480, and was 2 to 9 s late for most of two minutes.
The campaign's antennas are processes on the machines, so one on a slow machine stays slow wherever its head goes. A multicast digitiser would not.

Memory that is touched for the first time is dear on these machines: page faults were 8% of a slow one's profile, and a quarter or more of its filter bank's.
