# One host, after the crew, the fixed cuts and the policy

Each of those changes was measured by itself on a crowded host. These are the runs of all together on a virtual machine of 32 EPYC cores that ran nothing else, though its host had other tenants.
[docs/performance.md](../../docs/performance.md#on-one-host) has the figures that stand. This has the aims, and the runs that went badly.

| | aim | result |
|---|---|---|
| cores for an antenna | a third of 66fdb0d's | **0.58** of it, by medians. With 10 antennas at 1d6e62f1 it was 1.25, 1.46 and 1.36 against 1.88, 2.20 and 2.41, but the host took up to 7 cores, and the one run whose schedule we looked at was far behind. |
| 16 feeds on one machine | 25,000 rounds/s | Met in two runs of three. The host took time from the third. 78aa23fc made 12,270, 10,945 and 11,677. |
| 99% of frames acknowledged | 50 ms | **Missed,** and by 66fdb0d too on this disk. With `--retain 4000`, while the host took those cores, one run had 286 ms. |
| a machine lost behind shallow links | 0.25 s | **0.40 s.** |
| a frozen node back on schedule | 3 s | **4.6 s,** in one run. It was 2.4 s at 598aa3b2, on another host, so this may be a step back. |
| connections made for a confined recovery | 228 | **363 and 366,** at 1d6e62f1. The gap was 0.07 s, and 4 nodes on sound machines went back. |
| stumbles, and failures behind deep links | gaps of 0.15 s | Met, with 0.01 s. |
| a machine's cost among 47, over that among 12 | 1.25 | Packets 1.15, and the fixed CPU 0.85. **The CPU at 2,500 rounds/s was 1.94.** The 47 then want 23 of the 32 cores, which may inflate it; we have not traced it. |
| a guest beside its recording; an audit of 1% of a night | | Met in three runs of three at 96c4acb9: the host's gap was 0.01 s, and the audit took 1.0 to 1.1 s. |

The checks of a returning machine and of the 900 processes against bare links were cut off by our own time limit, and gave no figure.

## Again, at bf7141cf

| | aim | result |
|---|---|---|
| cores for an antenna | a third of 66fdb0d's | **0.54** |
| 99% of frames acknowledged | 50 ms | **56 ms** in the median run, where 66fdb0d had 49 |
| a machine lost behind shallow links | 0.25 s | **0.28 s** |
| a frozen node back on schedule | 3 s | **4.4 and 4.6 s** |
| connections made for a confined recovery | 228 | 214 and 195. The gap was 0.06 s, and 3 nodes on sound machines went back. |
| 900 processes against bare links | 1.1 | 1.57: 13,441, 14,019 and 14,150 rounds/s against 8,580, 9,001 and 8,832 |
| nodes killed among those | gaps of 0.25 s | 0.07 s |
| a machine's cost among 47, over that among 12 | 1.25 | Packets 1.06. **The CPU at 2,500 rounds/s is still over the limit;** we did not keep by how much. |
| replay; repair for each core | 3 times 66fdb0d's | **1.15; 1.05.** Repair takes 2.6 times less time, but a replay takes 30% more CPU. On four crowded cores they had been 1.4 and 2.0. |
| the whole array's graph on 8 machines, at 100 rounds/s | 1,500 rounds in 40 s | **Not saved in time.** It had held at an earlier commit, and we have not traced why. |

Our time limit cut off the checks of chatter and of sick machines.
