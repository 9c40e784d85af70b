# Faults on real machines

## The question

[The last runs on real machines](deep-links-on-real-machines.md) kept up flat out, but a lost machine left gaps of seconds. Since then each cell starts from its own newest cut, and one policy decides what a sick machine loses.
One host has no network card, disk or power of a machine's own to take away, and none of the cloud's stumbles. Do the links now hide each fault at 0.7 of a bare program's rate, and what is flat out at each size?
64 antennas on 75 machines show what to mend, and 128 on 150 give the figures.

[docs/performance.md](../../docs/performance.md#the-real-job-on-real-machines) has 3c5bf2ec's runs on 19 and 75. Those on 150 took 178 core-hours, and those on 19 and 75 took 117.

## Flat out on 75

| cluster | build | reader | rewinds | bare, just before |
|---|---|---|---|---|
| 1 | 4c3bce9e | 11,191; 14,452; 16,371 | 2; 3; 0 | 23,954; 29,047; 25,635 |
| 1 | 2ecee00f, and then 4c3bce9e again | 10,926; 12,528 | 5; 4 | |
| 2 | 4c3bce9e | 22,243 | 0 | 27,522 |
| 3 | 3c5bf2ec | 22,764; 29,259; 29,660 | 0; 0; 0 | 16,938; 28,368; 33,491 |

We first took the half of the bare program for a regression. The earlier build was no faster on the same machines. In each of the first three runs one machine's filter bank was a whole link behind all the others, while eleven spares had no feed.
The bare program ranks the machines, and leaves such ones out. Twice a machine that had been set aside as silent also drew its feed back, at the cost of a second rewind. [The policy](../recovery/one-policy.md) has a rule for each now.
On cluster 3 and on 150 nothing was moved flat out. So the rule for laggards has yet to be seen at work on real machines, and the better ratio there may be the draw of machines.

## Faults on 75

At 11,000 rounds/s and 4c3bce9e it saved 10,986, with 5.9 s of latency. Times are in seconds. A first run on cluster 1 was lost, with the machines, before its results had been copied; so were the digests of the two runs with no bare figure, whose bytes are therefore unchecked.

| fault | longest gap | nodes that went back, of 193 | until they were back | longest wait for an acknowledgement | until on schedule |
|---|---|---|---|---|---|
| a node killed | 0.07 | 3 | 0.6 | 0.24 | 0 |
| a machine frozen for 3 s | 0.07 | 5 | 2.1 | 2.57 | 4.8 |
| power lost | 0.08 | 4 | 1.0 | 2.09 | 3.4 |
| cut off | 0.04 | 4 | 1.2 | 2.20 | 6.2 |
| a disk at 40 MiB/s | 0.05 | none | | 0.59 | 0 |
| a network at 400 Mbit/s | 0.07 | 4 | 1.5 | 3.27 | 5.0 |
| 5% loss | 0.16 | none | | 0.72 | 8.1 |
| the coordinator frozen for 5 s | 0.09 | none | | 0.47 | 0 |
| the output's machine frozen for 3 s | 0.85 | 3 | 0.9 | 0.56 | 2.3 |
| a rack of five loses its power | 1.87 | 21 | 5.0 | 4.11 | over 13 |

When the coordinator changed, the feed lag was forgotten, and the output ran 2.4 s ahead and emptied the links. That was mended before the run on 150.

## Five minutes on 150, at 3c5bf2ec

On the 150, asked for 13,200, which is 0.7 of the bare program's median:

| saved | longest gap | behind the antennas | ticks stalled | samples centred | acknowledged | memory on the fullest machine |
|---|---|---|---|---|---|---|
| 13,202 | 0.11 s | 0.17 to 0.76 s | 0.0% | 100% | median 28 ms, 99% within 104 | 1,304 MB, and 1,350 from the third minute on |

No node went back. The links are sized for 20,000 rounds/s, so at this rate a sample takes **4.8 s** from its antenna to the reader. That latency is what hides the faults below.

## Ten faults on 150 machines

One run on the 150 at the same rate, with a fault every 15 to 20 s. Where a machine that was struck headed a feed, its antenna was on another. Times are in seconds.

| fault | longest gap in the output | nodes that went back, of 385 | until they were back | longest wait for an acknowledgement | until on schedule |
|---|---|---|---|---|---|
| a node killed | 0.04 | 3 | 0.8 | 0.64 | 1.5 |
| a machine frozen for 3 s | 0.04 | 3 | 1.3 | 2.14 | 6.3 |
| power lost | 0.04 | 2 | 0.5 | 1.62 | 0 |
| cut off | 0.28 | 4 | 1.3 | 1.85 | 5.3 |
| a disk at 40 MiB/s | 0.08 | none | | 0.43 | 0 |
| a network at 400 Mbit/s | 0.09 | 4 | 1.6 | 2.58 | 6.7 |
| 5% loss | 0.15 | none | | 0.78 | 7.4 |
| the coordinator frozen for 5 s | 0.04 | none | | 1.09 | 0 |
| the output's machine frozen for 3 s | 1.63 | 3 | 1.6 | † | † |
| a rack of ten loses its power | 0.16 | 45 | 3.2 | † | † |

† Four seconds before the output's machine was struck, another slowed by itself. First a feed that was sent to it fell behind, and then one that it sent. Neither was moved, and **the run ended 14 s behind.**

Flat out, those 150 made 24,702; 14,149; 19,414, against the bare program's 27,416; 17,220; 18,837.

## What is left

- **Acknowledgements wait up to 2.6 s, where 1.5 is the aim.** A silent machine is given 1.1 s, since the links hide that. But they hide nothing from its feed, whose acknowledgements pause for 1.4 s after a power cut.
  We first blamed the sender for that second, having misread when the cut began. After a freeze they pause for 0.6 s more, which is not explained, and which one host does not show.
- **A feed that is slow to reach its head looks like a late antenna.** On 150, m52 slowed by itself. A feed that was sent to it from m70 fell 6 s behind, and later one that it sent to m81 fell 14 s behind, with pauses of 0.2 to 1.2 s
  between acknowledgements. That suggests lost packets on one connection, but we have no count of them. The heads were fixed, so that victims would keep theirs. Only a sender knows that it has frames waiting, and it tells nobody.
- **Nothing hides the output's own node,** and it goes back by a whole deep link: 0.9 and 1.6 s.
- **A machine that takes in orphans goes back too,** so a rack of ten sent 45 nodes back, where it had about 26.
- Of the 1.8 busy cores at 13,200, the tunnels and the kernel's threads take 0.8, and the sockets 0.34.
