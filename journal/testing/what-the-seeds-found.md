# What the seeds found

The runtime had only run without faults when [the hunt](../../docs/simulator.md) was first turned on it: 97 of the first 5,000 seeds failed. No seed has
ever shown a wrong byte of output or a link over its bound. Each seed below is of the code just before its fix, and means another run now.

| seed | what happened | the fix |
|---|---|---|
| 7, 1590 | An output was sealed below what had been saved, and could not be made again. | [It waits for its witness](../recovery/saved-output-waits.md), and later [catches up](../recovery/outputs-catch-up.md). |
| 3997 | A late client had other bytes acknowledged for rounds that had been trimmed. | It is refused, and input is kept until its writer has heard. |
| 88, and 37 more in 10,000 | With no head for 2 s, a plain read ended early, as if complete. | It gives what it can, waits, and then fails. |
| 15755 | A deposed coordinator put etcd's marks back, so a forced seal hid a loss. | Compare-and-swap, and never lower. |
| 36205 | Two reports from different moments made a sound round look lost. | A loss is first suspected in the plan, and must be confirmed after that. |
| 1040 | A holder restarted, forgot its damage, and called off a real loss. | It reads lost rounds again before it claims them. |
| 84; most of the 97 | A new coordinator whose wall clock was behind stopped the schedule for hours. | What has run was due. |
| 4010 | A seal waited for rounds that it had not asked anyone to copy. | The copy step widens. |
| 1115 | A replay waited for ever to compare with a saved copy that nobody could give. | For output, it gives up after a second. |
| 5383, 64653 | A dead agent's late report was admitted, and its successor exited. The first fix left a window. | A stranger must have seen the present plan. |
| 14, and 14 more in 5,000; 26391 | Two machines cut off from each other stopped the graph. | [One is set aside.](../recovery/rifts-and-minorities.md) |
| 502934 | A machine that could not get the graph from etcd held up the start. | It stops reporting, and counts as down. |
| 8203 | A disk was reported full for ever, so a segment never got its second copy. | The report lapses. |
| 48558, 67680 | The scrubber read many short segments again and again, and a long one hardly at all. | All are read once before any is read again. |

Five came from reading the code or from tests of one scenario, since the hunt asks only that a short run finishes:

- A reader with an old plan took a newer epoch's count for the old epoch's, and was given a feed's **unacknowledged bytes**. With the bug put back, 8,000 seeds
  miss it; `tests/sim/logs/stale_reader_test.cpp` does not. It is the worst of all these, and a warning about what the hunt does not reach.
- A coordinator on the small side of a partition moved everything there.
- Checkpoints stopped while a node's own disk was full.
- A cut chosen during a replay lay minutes ahead at the normal rate.
- A deleted log file that a power cut brought back could hide the rest of a longer one.

Four times the checks were wrong and not the system. They wanted a loss declared while a machine that was gone might still have had the rounds; now status must show those
exactly. Erasing missed deleted files, which a power cut then brought back (8866). A client that chose to resend trimmed rounds is rightly refused.
The allowance for an output that is catching up also covered rounds already made again, and so missed their erasure (86877).

## Sweeps

Seeds 1 to 100,000, on a busy 32-core host. Each sweep took about 57 minutes of CPU, and simulated 204 hours.

| code | failed |
|---|---|
| dd2d2d6 | 4: seeds 26391, 48558, 64653 and 67680 above |
| 53ed9ab | 1: seed 86877, the last of the checks' own mistakes |
| 1dd9869 | none, under 2.0 million faults, 370,091 generations and 527,627 seals |

## Planted bugs

`sim/plant_bugs.py` catches all 22, trying seeds from 1. It first shows that the tree passes with nothing planted, because one bug was once
"caught" by a real one; that led to the check on checkpoints.

| bug | first seed | check |
|---|---|---|
| head acknowledges before its own fsync | 2 | `two-drives` |
| backup acknowledges before fsync | 1 | `two-drives` |
| acknowledge with one copy | 1 | `two-drives` |
| trust an old disk | 10 | `never-lost` |
| trust an empty disk | 1 | `never-lost` |
| skip the copy step | 2 | `two-drives` |
| report before fencing | 39 | `never-lost` |
| forget a holder too soon | 11 | `false-alarm` |
| never restore the second copy | 6 | `finishes` |
| trust a torn tail | 9 | `two-drives` |
| take a failed fsync for success | 5 | `two-drives` |
| ignore record checksums | 7 | `write-once` |
| acknowledge resent frames unseen | 2 | `two-drives` |
| end a read while its output is catching up | 35 | `readable` |
| forget that nodes run ahead of their input | 2867 | `never-lost` |
| credit off by one | 2 | `bound` |
| credit on arrival, not on reading | 2 | `bound` |
| trim too early | 2 | `finishes` |
| rewind to a cut whose output is unsaved | 8 | `settles` |
| call a cut safe with one copy | 2 | `two-drives` |
| restore a link's frames one slot late | 2 | `finishes` |
| take frames from an old generation | 6 | `protocol` |

## What it does not reach

Graphs have at most 6 nodes, or about 50 when [crowded](simulating-a-crowd.md), and runs 500 rounds, so the log's 32 MiB window never fills. etcd never loses data. Both copies are erased only below etcd's marks, and two old disks
at once are injected only after an erasure; [two-old-disks.md](../recovery/two-old-disks.md) has the tests for the rest. Stages are deterministic and do not crash, and there is one observation a seed. Those have tests with real processes, or are
[known limits](../../docs/promises.md).

## After the last speed work

The same 100,000 seeds, at e7d68ef, failed three times. None lost data or gave a wrong byte.

- **58214 and 63965.** A deposed coordinator had written that an output reached round 474. Its successor had reopened the
  output at 297 to catch up, and wrote that over it, since a later epoch always won. The higher mark now wins.
- **45651.** A round was reported lost although one drive had a sound copy. Two overlapping erasures had hit it, and we take
  it that the second flipped the same bit back. A replica never looked again at a record that it had once found bad, so a
  passing read error on both machines would have had the same effect. The scrub now reads such records again.
  Doing that only for rounds already called lost was not enough: seed 2177 then failed the same way, with a holder gone.

With those fixes, at c028f72, all 100,000 pass.

## After epochs were given identities

Eleven of the first 8,000 or so seeds from 100,000 failed at d56b988.

| seed | what happened | the fix |
|---|---|---|
| 100700, 103296, and 8 like them | A feed was sealed with no process to vouch for its end, and a hung disk could not save that plan. Its machine ran on, and took checkpoints beyond the end. To drop those it forgot the whole run, and then began the same generation, and its roles in the same epochs, a second time. | It forgets only its checkpoints and nodes, and asks for a new generation. It takes no directives until its folder fits the plan. |
| 1808, crowded | Flipped bits in their labels made four of seven disks count as new. They could not deny rounds that had never been acknowledged, so those were called lost. | The label is kept twice, and mended at the start. |
| 105556 | Under a barrier, an output was said for ever to be being computed again. Another part of the graph stood at lost input, and held the replay back. | The reach of a replay counts each other part from its own cut. |
| 704224 | A checkpoint was being written to a hung disk when such a seal had the folder sifted. The half-written file was removed, and the write then reported it durable. | A machine that is writing one forgets its checkpoints too, and reads the folder again. |

Three more were found at c6f60ef.

| seed | what happened | the fix |
|---|---|---|
| 706509, 715712 | Three or more of a coded feed's disks were new. Too few were left to deny rounds that had never been acknowledged, or to decode them, so they were called lost. The graph then stood there for good, though the writer still had them. | The feed waits, as it does when a member is away. `seal --accept-loss` ends it at what can be read, and the writer sends the rest again. |
| 800211, crowded | 32 rounds of an output were damaged on every copy. A replay compares a round or two at a time, so it met them one by one, with a rewind for each. | A replica that meets damage reads on until a batch is sound. |

The first is seed 1808 again, whose fix had removed only one way to get new disks. The check could have been called wrong, since three losses are more than is promised.
But nothing that had been acknowledged was gone, and in 706509 the rounds could be decoded four seconds later. Ending the feed short without asking was no option: the same
reports fit rounds that were acknowledged. Rounds that are known to be committed are still named as lost at once.
For the second, reading the whole file again as at a start would have held up the replica's writes and reports meanwhile.

One of the next 20,000 failed, 4004530: damaged output was said for ever to be being computed again. Tracing it showed two causes, and each now has a test in `DuringAReplay`.

- A round was put back, and damaged again before the plan had shown it mended. The head put each round back only once. It now does so whenever its copy lacks the round.
- The coordinator noted that it had begun a replay anew as soon as it had drafted that plan. A draft is dropped if etcd is down, or another write is in flight.
  It now halts the outdated generation at every step, until that is over. We first took this for the seed's cause, but the other fix alone made it pass.

## With operators, at cf54fdf and after

| seed | what happened | the fix |
|---|---|---|
| 903090 | A machine took work again after `drain` had released it, and was wiped. | [It takes none](../recovery/a-release-is-final.md). |
| 900096 | A head that had been deposed while it was paused told a writer that the feed ended earlier than it did. Nothing was lost. | A head refuses a gap only once a quorum of its members has answered it afresh. Reading etcd again would not do, since that had been put back too. |
| 3001885, shifts | A fork was deleted as its run trimmed away an epoch that both had. That epoch was then taken for the fork's own, and every machine dropped the checkpoints that stood in for the trimmed input. | An epoch is not foreign to a version in which it leads up to one that the run has. |
| 3032981, shifts | A fast clock opened an epoch that was sealed as empty. One disk had unacknowledged records of it, and at the next recovery those counted as fed last, and took the name. | An epoch's time is later than that of every epoch before it, empty or not. |
| 3006950, 3013052, shifts | Two unheard disks knew that a run with no feed had been started, or resumed with more rounds. Readers were told of an end before that. | The run's last round is no ceiling while two disks are unheard. |
| 900429, shifts | An output had been trimmed beyond the start of the other history's tail, and the other's was kept. The trim was undone. | What has been trimmed counts towards which output is further. |
| 3000393, shifts | etcd was put back to the same map, but from before a graph was uploaded. The run was written without it, and never started. | The transaction requires the graph's key. |
| 3016381, shifts | A fork with no input of its own was kept, for output that its run had trimmed. | Only input must still be there to compare. |
| 903247, 902498 | A stop was missing while one of two disks had just been wiped and the other was unheard. | The check was wrong: that is two missing disks. |
| 3103682 | Two machines that had never had a run were recovered without the rest, and founded another cluster. | The simulator already held such machines back, but not if the snapshot itself was suspended. |
| 3060558, shifts | The simulated operator forgot a machine that was on its way back, taking its disk for one that had been wiped. | It waits until the machine is up. |
| 3061309, shifts | Two new machines served a snapshot that listed only one other, and gave a second run the first one's name. | The check was wrong: machines that the records do not list are missing too. |
| 3319983 | etcd was put back to the middle of a recovery. The change that it lost reached a paused machine afterwards, which suspended the cluster again. | The check was wrong: etcd was not current. |
| 3400485, shifts | A wiped machine was put back in service before it was seen to be down, a feed was opened on it, and another member was released and wiped. The feed waited. | We first called that two losses, and made the simulated operator wait. A review showed it to be the next fault, and we undid that. |
| 2027322, analysts | A machine lost its power in silence. For the half second until it was taken for dead, status was clean on the word of its last report, and the operator replaced a second disk. | A status waits for a report from every machine that came after the question, and names a machine whose report is late. |
| 2025657, analysts | A pin was asked for again after a recovery, so both histories had one of their own, and that kept a fork with the same bytes. | A pin that the run has too, with the same span, does not keep a fork. One that only the fork has does, and the check now allows that. |

Two crowded seeds of 20,000 had a card that stayed too slow for the reports that crossed it. An agent queued up to 1 MiB of them, so its machine seemed alive while all that it said was minutes old.
It now skips a report if 16 KiB are waiting, which mends 4011979. 4010369 became bug [129](../bugs/129-slow-card-on-the-coordinator.md), since fixed: there the slow card is the coordinator's. No generation is seen to have started, so the run's pace is never
known and nobody is suspected. The machine with the largest reports is called dead again and again, and its nodes come home each time. Nothing measures how old a report is, which would show the coordinator that it should give way.

## After the excuses were narrowed

| seed | what happened | the fix |
|---|---|---|
| 7008609, shifts | An idle output was reopened while two disks were unheard. They came back with nothing, and status still said for ever that more might have been saved. | That doubt ends when every disk has been heard. |
| 7006112, analysts | As 3000393, but the graph had been uploaded by a recovery. A new disk could then never get it. | That transaction requires the graph too, and the recovery uploads it again. |
| 7012323, analysts | A follower ended after a stop, and the run was resumed from a second graph that happened to be the same. | The check was wrong: it compared the graphs' addresses, and the cluster compares their meaning. |
| 7017942 | A late disk brought a version whose rounds belonged to a fork, and a resumption that had been meant for the run. The fork was set going. | A fork takes no order from a version of another run. |
| 7008918 | etcd was emptied, the agents left service, and etcd was then put back as it had been. They asked for a `recover`, as they should. | The simulator took the cluster for sound, and began its reckoning too soon. |
| 8101000, shifts | A wiped disk was given up while its successor's tombstone was still to be taken in, and one more disk was unheard. | The check was wrong: those are two missing disks. |
| 8106300, shifts | Two machines served a snapshot from before any run, and so founded a second cluster. A disk of the first was refused, as it should be. | The simulator serves only snapshots that have had a run. |
| 8110389, shifts | One unheard disk had an order that was never confirmed, by a clock that was two hours fast. It outranked a later one. | The check was wrong: that is the limit on clocks in the promises. |
| 8110793, shifts | etcd lost a write just before its answer came, and the order was judged before any machine had noticed. | The check was wrong: etcd was not current. |
| 9105955, shifts | **Data loss:** two disks were unheard, and only they had a run's rounds. `drain` released one, since no run that it knew of relied on it. | A disk that is one of several unheard is needed. |
| 9118220, shifts; 9202190 | Status was clean while a disk's plans were still being taken in, or before the map had a restarted agent. | Neither is clean now. |
| 9113989, shifts | Two machines left in the middle of a recovery. When they returned, their acknowledged rounds became the fork, and four unacknowledged ones kept the name. | The name can change hands until the run goes on. |
| 9106240, 9108433, 9115360, shifts; 9310004 | Our fix for 7008609 ended the doubt although status had counted a round beyond the end. | It ends only at that count, and once every machine has reported. |
| 9107512, shifts | A machine dropped its checkpoints for a plan that it had already followed, and then never started its nodes. | It starts them. |
