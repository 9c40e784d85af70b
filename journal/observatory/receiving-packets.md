# When a packet is lost, and who logs it

**The problem.** Antennas came in through a pipe, which can wait. A digitiser cannot: whatever a receiver does not take and keep
is gone. And what it decides is final, because flags cannot be taken out of a log.

## When is a packet lost?

The rule for recordings is to give a frame up once 64 later ones have come. It needs no clock, but it believes any time stamp. We sent
20,000 true frames with one in a hundred stamped 30 s ahead:

| rule | true frames kept | forged frames kept | rounds flagged |
|---|---|---|---|
| 64 later frames | 6,401 | 200 | 43,300 |
| nothing *from before the gap's end* for 50 ms | 20,000 | 0 | 0 |

Under the second, a stray never comes due while the stream lives, and the waits for many losses overlap. That leaves the time in which the
stream is silent, for which there are two more conditions: the feed may not move faster than the receiver's own clock, and a long gap needs
four packets that agree. Times are the kernel's stamps, or else a receiver that was paused would blame the digitiser for it.
Trusting the host's UTC was considered and dropped: with a wrong month in the graph, true packets would then log weeks of flags.

## Two receivers

A standby that watches the log needs a timeout, and cannot tell a dead partner from a slow cluster. But the log already keeps the
first bytes for a round and refuses others, so both receivers simply write, and one that is refused goes on from the log's end.

That was not enough. With the cluster paused, we stopped each receiver in turn for 2 s, so that together they had every sample. Whichever
was in front afterwards flagged its own gap: 46,713 rounds. Now a receiver that reaches a long gap waits until the log has stopped growing,
and the same test flagged none in two runs of three. (In the third, one receiver was starved of its core and lost 6 s, so the gaps probably overlapped.)
The wait had a price of its own, found only with the attendant running: its flags make the log grow too, and it
ran on past a returning antenna's gap, over 110 to 126 ms of good samples in three runs. So a writer whose last round is all flags is not
waited for, and three more runs lost nothing. Gaps shorter than half a second are still a race after a failure in the cluster.

## Ten bits into eight

On a capture in MeerKAT's layout with a mean of -0.037 (in units of the byte), dropping two bits gave -0.412, rounding halves up +0.089, and
rounding them to even -0.037. VDIF of 4 bits had the same fault, half a step, from taking zero to lie between codes 7 and 8. No header
says which is meant, so the default is now 8, and the decoder measures the mean and says if that is wrong.

## Speed

`radio/bench/receiver.py`: 2 Gbit/s for 12 s over loopback, one thread pinned to one core, on a shared host of 32 cores. One run each, at a
load of about 25.

| | of a core | most held, MB | packets lost |
|---|---|---|---|
| VDIF, 8 bits, 8 KB | 57% | 9 | 0 of 367,104 |
| SPEAD, 5 KB | 71% | 2 | 0 of 586,752 |
| the log's head killed | 62% | 112 | 0 |
| all machines paused for 8 s | 73% | 2,013 | 0 |
| one receiver of two killed | 69% | 30 | 0 |
| the pause, with 4 MiB in the kernel and not 128 | 65% | 2,013 | 1,452 |

At loads of 50 to 100, where the receiver's core was not its own, several runs lost between a seventh and a third of their packets in the kernel, all with
a long backlog. In the one that we looked into, it had waited for the core as long as it had run, and most of its time went on page faults.

**What did not help.** Keeping a long backlog in huge pages took the pause from 65% of a core and no loss to 97% and 22,054 lost, and a second
run never finished; the host was busy, and we did not find out why. Decoding 8 bits by arithmetic on words, in place of a table, gave 50% against 51%. Both were taken out.

**libpcap** brings seven more libraries, and linking it took the program's start from 11.1 to 13.8 ms, for every node. It is loaded
only when a capture is read.
