# Measuring a machine by the work that it does

**The problem.** Cloud machines differ sixfold, and change within seconds. Telling the cluster each one's speed gave 1.45 times the rate on 75 of them, but no operator
knows those figures. What a machine moves is its limit only while work queues for it, and a queue on a connection may be either end's doing.

## What is measured

Ten times a second an agent reads `TCP_INFO` for each socket to another host. A socket is **held up** if bytes that were queued at the last reading have yet to be acknowledged.
The sender says so in one byte of its headers, unless it knows the backlog to be its own. Cores come from `/proc/stat`, the affinity and the control group's quota.
A disk has a backlog when a write has waited half a second.

## Whose backlog is it?

Each rule was judged against the true caps, on the sockets' readings from one night of 14 machines whose networks followed a trace of real ones for 30 s (10 antennas, 800 rounds/s,
token buckets with a queue of 20 ms). The figures are the limit that it gave over the true one, at the 10th percentile and the median, and how much of the time at over 90% of the cap it noticed.

| rule | out | in | noticed |
|---|---|---|---|
| Held up now, to 2 peers with 70% of the bytes; the peak of 2 s | 0.19, 0.91 | never found | 29% |
| The same, to 4 peers | 0.91, 1.03 | never found | 23% |
| Held up within the last half second, to 2 peers | 0.26, 0.94 | 0.37, 0.99 | 94% |
| The same, to 4 peers | 0.88, 0.99 | 0.69, 1.02 | 92% |
| On a second night: 4 peers, 9 readings of 10; 70% of the bytes either way; the busier direction is blamed | 0.85, 1.02 | 0.83, 0.98 | 13% in, 34% out |
| **The same, with 20% of the bytes that come in** | 0.84, 1.00 | 0.83, 1.02 | 48% in, 50% out |

The third and fourth rows took the receiver's knowledge from its senders' own readings, which flatters them. Four peers were a third of the cluster; the rule is a third, from two to six.
The thresholds were chosen on these same nights, and a token bucket's bursts put the 90th percentile at 1.3.

## Wrong guesses

- *Two peers and most of the bytes would do.* When a graph in lockstep waits for two slow machines, all else stops, so every fast machine sends only to those. They got limits of a fifth of the truth.
- *A full machine sends steadily.* It sends in fits, as credits come. The mean over a backlog was as low as 0.3 of the cap; the peak over half a second is near it.
- *The directions are separate.* A full way in delays acknowledgements, and the way out then shows a backlog at a third of its limit.
- *Round trips would tell.* The lower quartile over the peers had a median of 11 ms on machines under 65% of their cap, and of 31 to 37 on full ones, with much overlap: the kernel's average is slow on quiet sockets, and includes delayed acknowledgements.

## Trials

Work that a machine keeps up with shows only a floor, and the first placement needs more. So before the first run on twelve hosts or more, each sends filler to eight others for 1.4 s, all together,
since virtual machines take from each other. That delays the start by 1.6 s. A machine whose limit is little used tries again alone, after a minute or two and then ever more seldom.
Where there are no trials, such a limit becomes a floor after a minute. Limits are not written to disk: after a restart, the host may be another.
