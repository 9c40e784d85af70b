# One policy: take no more than the fault calls for

## The problem

On [150 real machines](../frames/deep-links-on-real-machines.md), asked for 12,000 rounds/s through a killed node and a freeze of 3 s, the run saved 10,329. Two faults made six recoveries.
Two machines lost their nodes for a slow disk, and a feed was drawn back to its sender as soon as that machine woke. [Every symptom had one remedy](stragglers.md), and its patience was a constant.

## What was built

| rule | why |
|---|---|
| A machine is charged with the time that the run loses while it stands out, and is accused once that is half of what its links hide. | A fixed 2 s was too long for a machine at a tenth of its speed, and too short for one at 0.85. |
| A run that is 3% too slow over 3 s is losing time too. | Above 0.88 it counted as on schedule, and fell behind for ever. |
| A slow disk leaves the logs that it follows, by successors. Only if it still lags do its heads move. It keeps its nodes. | Nine tenths of what it writes are others' shards. A head that moves sends its feed across the network twice more. |
| A follower that is dead, or has been cut off as a laggard, is replaced by a [successor](sealing-without-a-pause.md), if a quorum is left and is committing. | A seal stopped about 14 logs for each failure. An idle or stuck log is still sealed, since there a successor gains nothing, or might never take over. |
| No node moves for slowness in the first four patiences of a recovery, or unless a better machine is known. | A cell that catches up is as busy as it can be. |
| One that was slow counts as half a machine for ten minutes after its rest. | It came back empty, and so was the first choice for the next orphans. |
| The plan lists the nodes that a fault has displaced. They go home only if the run stays behind, and home has no lodgers. Senders do not draw them. | That list was in the coordinator's memory, so its successor sent all of them home at once. |

## What went wrong

- **A slow machine held the graph back after it had gone.** Its last beacon lay in its peers' rings, where nothing ages, until the new cell had caught up; and that cell's clock obeyed it too.
  In the simulator the output stayed at 170 rounds/s of 500 for 10 s after the move. A new trunk now clears it.
- **On deep links no card was ever slow.** The sign needed a round trip that filled a quarter of a link, which is a second or more. A mean of 50 ms now counts as well.
- **A machine that kept a share of its nodes was never judged again,** since each generation forgot what was usual, and learnt it only while on schedule.
