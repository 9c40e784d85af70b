# Room is promised at submission

## The problem

[The account of room](one-account-of-room.md) shares out what there is, but took any submission. Each of its fixes left a way for a feed to wait on full disks, where live samples have no spool:
a later recording's checkpoints ([1600](../bugs/1600-later-recording-takes-the-first-ones-room.md)), a lengthened one ([2202](../bugs/2202-lengthened-recording-takes-anothers-room.md)), and a retention that fits only as shards ([1602](../bugs/1602-one-of-five-away-stops-a-recording-for-good.md)).
A failed run trimmed nothing, and so always ended there.

## The rule

`coordinator/runs/admission` adds up what the promised recordings and the new one have yet to write, in the code that they get while the largest rack or one machine is away, and compares that with the room on the machines that are left.
A machine counts for no more than one copy or shard of each log. What a run has now, and will have trimmed by then, counts as room. Nothing is stored, so a new coordinator gives the same answer.

| case | decision | why |
|---|---|---|
| Only `--rounds`, and no other promise | Admitted, whatever its size. | A run with no end is admitted too, and a far last round is how scripts say "no end". It takes nobody's room. |
| Submitted again, to keep no more | Admitted. | A shorter retention is the way out of full disks, and a run that an earlier release took must resume. |
| Racks of one size | The one with the least room is taken to be away. | Otherwise one small disk, which logs go round, would bar every run. So the promise covers the form after a failure, but not the loss of the roomiest among unequal disks. |
| Its machines have yet to come | It starts once it fits, and status says why not. | There is nothing to judge before. It failed there at first, but the simulator showed that a disk which is full for a moment would then fail a run that had been admitted. |

The first test of an admitted run with one of five away still waited: the reserve for the way back, of 1602, was kept even where the whole copies fit. It now applies only where they do not, as when two are away.

The sum is over the cluster, and does not place the logs. The account still decides each disk, so it stays: other programs, repairs, guests and runs with no end want room too.

## A failed run

It keeps everything while there is room, since a mended graph can replay that. When its feeds are within five seconds of waiting, it obeys its `--retain`, even beyond what the graph has read. A resumption is then refused by name.

| also considered | why not |
|---|---|
| Obey `--retain` from the failure on | It deletes input that nothing has read while the disks are empty, and bars a resumption after minutes. |
| Stop the run | Its guests and dumps would lose the sky too. |

## Input is kept for the oldest output

Feeds and outputs were trimmed to the same round, which mostly lies between two kept checkpoints. So the oldest retained output could not be made again ([1644](../bugs/1644-oldest-retained-output-is-not-made-again.md)).
A feed is now trimmed only to the multiple of the stride before its part's oldest output. That costs up to a stride more of input, about a second by default, and a retention more while the graph is far behind.
Where the stride is longer than the retention, [a retained checkpoint](../bugs/1909-pins-first-output-cannot-be-made-again.md) takes the record's place. It is not done while the feeds are about to wait, since new input comes first.
