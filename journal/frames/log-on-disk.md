# One set of files for each log, with fixed-size records and no index

## The problem

A machine may hold 128 logs (512 feeds, twice, on 8 machines) or two. Either way it must sync at the disk's full speed,
find any round of a night's observation, and not grow in memory as the night goes on.

## The options

1. **One shared journal for all of a machine's logs**, as BookKeeper has. One sync serves every log. But it needs an
   index that grows with the run or a second structure on disk, a scan at start-up, and compaction to trim one log.
2. **Files of their own for each log and epoch.** A round's offset is arithmetic, trimming deletes files, and a repair
   overwrites a record in place. But each log syncs by itself.

The worry about 2 was the count of syncs, so we measured write and `fdatasync` on the test host first:

| writers | bytes a sync | MB/s |
|---|---|---|
| 1 | 4 KB | 23 |
| 8 | 128 KB | 1,129 |
| 8 | 1 MB | 1,379 |
| 8 | 4 MB | 2,430 |
| 256 | 256 KB | 2,145 |

Many files are as fast as few, once each sync carries a few hundred kilobytes. A replica has one write under way and
queues the rest, so its batches grow by themselves until the disk's bandwidth is the limit. We chose 2.

Later we built the write path of 1, in `experiments/linux/shared_journal.cpp`. Records are due every 8 ms. These are medians
of three runs of 1.5 s on a quiet host; no run was more than 7% from its median in rate or wait.

| logs | load | a file each | one journal | four journals |
|---|---|---|---|---|
| 8 | 65 MB/s: mean wait, cores | 5.1 ms, 0.18 | 4.8 ms, 0.04 | 4.9 ms, 0.10 |
| 512 | 420 MB/s: mean wait, cores | 27.8 ms, 1.69 | 9.0 ms, 0.14 | 8.6 ms, 0.22 |
| 8 | flat out, MB/s | 2,291 | 1,608 | 2,134 |
| 512 | flat out, MB/s | 2,398 | 1,629 | 2,250 |

So the argument was half right. Flat out, files are as fast as anything, and a single journal loses 30%, probably because it
cannot copy and sync at once. But with many slow logs on a machine a journal waits a third as long, on a twelfth of the CPU:
files then make 12,000 small syncs a second. The observatory has about two logs on each machine, where there is little to
share, and the journal's figures leave out its index and compaction. Files stay. For hundreds of slow logs on one machine,
a few journals would be the better design.

## What follows from epochs

Within an epoch one process writes each round once, so all copies of (epoch, round) are the same bytes and nothing is
ever truncated. That leaves one repair mechanism, the mender: a holder fetches whatever it should have and does not.
A new holder, an old disk, an empty disk, a torn tail and a flipped bit differ only in which rounds those are.

A machine cannot always tell a torn record from a damaged one. So each record says how far the commit mark was
behind it, and the seal uses those marks and both holders' answers: a gap below the mark is damage, and is mended or
reported; a gap above it that both holders have was never acknowledged.

That was not quite true, as an independent check showed: no record vouches for the last batch. It flipped a bit in the
last three acknowledged records on both machines, and the feed quietly reopened three rounds short. Waiting for a second
sync before each acknowledgement would close that, at twice the latency. Waiting for the operator whenever both tails end
in a bad record would make every power cut a phone call. Instead a holder now looks at a bad record: sectors that a write
missed read as zeros, so one without zeros in the right places was written whole, and counts as lost rather than torn.
The same check then appended random rubbish to both tails, which that rule took for a loss; so the record must also have
a plausible commit mark.
What remains is damage to both copies of the same last record, within a second of a crash of both machines, where the
frame itself has zeros that look like a tear.

Start-up reads only the last write of each file that may be unfinished. A test that stores records in any order showed that
later writes could bury a tear, which the next start-up then counted as durable. Reading the end of every file would
cost a sixteenth of the disk and still miss a tear in the middle of one. So a file never grows past a tear, and a full file
with a torn end is made one byte too long before it gets a successor, which keeps start-up from trusting it.

## Trimming and resending

A resent frame is compared with the log, and a trimmed one cannot be. The first version acknowledged it unseen, so a
client with other bytes was told that they were durable. Now it is refused, and so that an honest client never meets
that, a feed is not trimmed beyond what its writer has said it knows to be acknowledged.

## Copy, then seal

When the backup dies, the head may have rounds that only it has. Sealing at the head's end at once, and copying those
rounds afterwards, saves a step. But if the head's disk is lost in between, the plan promises rounds that nobody has and
that were never acknowledged, and the log is stuck. So the next pair fetches them first. It costs one more write to etcd
in each failover. [log-seal-model.md](../recovery/log-seal-model.md) has the model check.

## Where a reader stops

The checker found two ways in which readers disagreed with `status`. Neither gave a wrong byte, and we built only one remedy for each.

- **After `stop`,** a follower could end while the head still had rounds in flight (2 of 7 runs). Asking only that nothing be in flight would
  have let a frozen writer add more later. So a head takes no more output once the run has ended, and says when its last round is committed.
- **Rounds damaged on both disks** were still served from the head's memory to a reader that began before them (8 of 12 runs). A reader now
  stops at them (0 of 12). It would be better to mend the disks from that memory, and so keep the rounds; that is not built.
