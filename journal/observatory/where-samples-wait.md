# Where samples wait

## The problem

A receiver held its samples in its own memory, sent them to the log itself, and spooled them into its run's folder. So they died with it, could not start without etcd, and could not be reached from another machine.
[The collector](the-collector.md) needs the opposite: a store on each machine that any process may read, whoever has died.

## The options

| | for | against |
|---|---|---|
| **Pieces in memory.** A file in `/dev/shm` every 16 ms, named by its span, in the spool's format. | One format for memory and disk. A rename makes it whole. | Writing, reading and removing one stream's files took 8 to 10% of a core in a bare program. The budget was 3% more for an antenna. |
| **One mapped ring** for each stream, and pieces only on the disk. | No system call or fresh page for a sample that is logged in time. | Two stores, and a moment when a sample is between them. Shared memory without locks. |
| **A receiver that answers over a socket.** | No shared files. | Its samples die with it, and that wire would have to outlast upgrades. |

The ring was chosen on that one figure, which comes from the design's trial. Pieces in memory were never built into the program, so the two have not been timed against each other.

## The rules

- **Each word of the ring has one writer.** The receiver adds at the end, and the service releases at the start. A reader copies first, and then looks whether the stretch was released meanwhile. So any of them may freeze or die at any moment.
- **The lowest free block is used next.** A plain ring would touch all of `--hold` in turn. This one takes only the memory that has been needed.
- **A sample goes to the disk once it has waited for a second,** and not at half of `--hold` as with the spool. A failover is over by then, so it adds no load to the disks.
- **While the feed waits, the next go after 0.1 s.** At first each waited for its own second, so a power cut during a wait cost that second. A full-rate stream fills a piece in 0.1 s anyway. A stopped run's bookmark does not count as a wait, or a live run beside it would write everything twice.
- **No sample is denied on its way to the disk.** A denial lets the head flag. The agent lists the disk only now and then, so what it saw in the ring counts as held until a later listing has ended (`linux/streams/stream_reader`).
- **A full disk drops the oldest,** and counts them, so that a run which keeps up does not starve behind one that waits.
- **Jobs and bookmarks are text in memory, with copies on the disk.** A slow disk then stops no stream. A bookmark that has only moved on is saved every 5 s, since an old one only keeps too much. Damaged bookmarks delete nothing.
- **A piece has the spool's format,** so one rename makes an old spool a stream (`linux/streams/old_spools`).

## Who starts the service

systemd does, as a unit of its own, since the agent's unit kills all its children. That is why the agent's has `--no-receivers`: a service that it started would take the lock, and die with it.
Elsewhere an agent starts one when it has a stream and finds none, so that a cluster started by hand needs no second command.

A receiver that is started by hand has all of this in one process: see [volunteers](volunteers.md).

## Memory that was left behind

A ring whose folder has gone is freed by the next process that opens any stream. At first that went by whether the folder could be seen. But containers can share /dev/shm and no mounts, so one machine could free the last second of another that was down. Now only a process under the same mounts frees a ring. What a vanished container left stays until the host restarts.
