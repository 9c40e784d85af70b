# A feed that waits keeps the sky

## The problem

A feed is closed while its end is in doubt ([712](../bugs/712-one-absent-disk-holds-a-recovery-up.md), [793](../bugs/793-feed-waits-after-a-power-cut.md)), while only two of five machines are up, or while its head is dead and etcd is down.
Each wait is needed for a right answer. But it cost the sky in two ways: no receiver was started for a closed feed, and one that ran flagged all beyond ten seconds.

## The rule

**The wait belongs to the log, and not to the samples.** A packet's stamp says which round it is for, whatever the log's end turns out to be. So a receiver needs no end until it sends.

1. **A live receiver runs while its feed is closed** (`agent/sources`). That is a command with `receive` and `--listen`, and no `{from}`. It starts once the feed has been closed for a second, so an ordinary failover is as it was.
   It counts from the tail's first round, and passes over what the log has once the log says so.
2. **The coordinator keeps as many on live machines as if the feed were open** (`standbys.cpp`). They are standbys, and none loses its place while the feed waits. When it opens, the usual rules send the head to whoever has the next rounds.
   Nobody gives an outage up while the feed is closed, or before the cluster has had time for that move.
3. **What waits goes to the disk once half of `--hold` is used.** It is written in files of up to a second, each with a checksum, and read back a little ahead of the log. Nothing is acknowledged for being there.
4. **The spool takes only room that nobody has claimed.** It leaves what a repair must, 256 MiB more, and as much again as it has itself. So n receivers on one disk leave a share of 1/(n+1), with no lock between them, and the log has room to take the first files in.
   The agent passes the figure on in a file in its memory. With no room, or a disk that fails, the receiver goes on in memory.
5. **A successor on that machine takes the files over.** Their names say where they belong, and under which options they were taken. The agent removes the folder once the feed is open and has no place for a source there, or the run is done or deleted.

`--hold` still bounds the memory, which is why anybody lowers it, and still promises that much with no disk. Nobody gives it in order to lose samples, so it does not limit the spool.
How ends are proven has not changed. Until half the hold is used, no packet touches the spool, and it has no thread and no folder.

## Considered

| design | why not |
|---|---|
| Open a new epoch beyond the rounds in doubt. | The absent disk may have any number of rounds. It also changes the proof, which [went wrong once](../recovery/pledges.md). |
| Log into a second run, and join the two later. | Two of five machines, or a cluster with no etcd, can open no log at all. |
| Map the files, so that the backlog need not know of them. | A page fault stops the loop that reads the socket, and a bad sector kills the receiver. |
| Files with no name. | Nothing to clear up, but the first thing that an operator tries on a stuck cluster is to restart its agents. |
| Write every packet to the spool. | It would add a whole stream to the head's disk all night. |
| Write through the agent's `Disk`. | The samples would cross a process, and a failed write stops the process that made it. |
| Start every source while the feed is closed. | `{from}` would be a guess, and a command that takes its first frame for that round would log at the wrong time. |

The first version took the end of the files that it had found for the log's end, and was refused for leaving a gap. It also kept no place for a head with no standby, so a feed that opened elsewhere flagged at once what that one had on its disk.

## What it does not cover

- A receiver needs the plan to start. If none is left running, nothing listens until etcd answers, and until `recover` if that is needed. Nor is a new place chosen with only one machine up.
- A spool is one copy, or two with a standby. Its last second dies with its receiver, and all that waits does if that is under half the hold.
- If the feed opens while the only machine with those samples is down, they are flagged after 10 s: an open feed cannot wait for it without end.
- A run that never takes input again, as after some forced seals, never logs its spool.
- What overflows at a head whose disk is full is flagged, even if the standby has had room for it.
