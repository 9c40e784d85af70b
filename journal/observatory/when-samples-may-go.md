# When samples may go

**Problem.** Seven trials each had some part delete the only copy of what a machine had heard: the trimmer, `delete`, a receiver, or its service. Each took the lack of a reason to keep for a reason to delete.

**Rule.** A sample goes only on a fact: the log is known to have had it, the room has ended, or the operator has given it up by name.

| who deletes | the fact |
|---|---|
| `delete` | Every machine that was listed has said that it has nothing more, or `--give-up-samples`. `Plan::sample_holders` remembers them, so a machine that is down counts, also for a new coordinator. `export` and `read --kept` go by the same list. |
| a receiver, for trimmed rounds | The collector has vouched for them, or they lie in `LogLayout::unflagged`. |
| a receiver started by hand | It has compared them with the log. |
| the trimmer, under a guest | The guest has lost a whole retention against real time, or the room has ended. |
| the trimmer, in a failed run | Too few machines have room to open the logs. |

## Options that lost

The first three were built. The others lost on paper.

| option | why not |
|---|---|
| Hold only the feeds that a guest follows, each by itself | An export's pin begins where every feed has rounds, so it missed some that it read, and `guests_test.py` failed. And a guest that waits for one feed would lose the others. |
| Hold every feed at the very same round | A guest of one dead feed stopped the trimming of all the others, and `guest_is_pinned_though_another_feed_is_trimmed.py` failed. A feed that no guest follows now goes on by as much as it is ahead. |
| Take each failover for a flag, since the count can miss a head's last moment | A head that returned kept a few rounds that the log had had, and so barred a drain for the rest of the run. |
| Refuse `delete` while any machine is down | Operators would learn to give the option always. |
| Go by the reports alone | A machine that is rebooting reports nothing, which is the case that lost samples. |
| Keep each round for a retention's time from when it was logged | A guest at 2.5 times real time needs 40 minutes for an hour's wait, and a retention may be one. A new coordinator would not know the times. |
| Hold a guest's input for as long as it runs | A frozen guest would fill the recording's disks. |
| When the room ends, let the feed wait for its guest | A guest could then keep the recording on its receivers' single copies all night. |
| Keep all samples whose rounds were trimmed | A standby whose agent was away for longer than the retention would keep all that time, and bar a drain. |

## Costs

- After a wait, the disks hold the retention and what the slowest guest has yet to read. A guest that keeps up costs the rounds since its last saved checkpoint.
- A listener that died bars `delete`, and a `read --kept` that meets a flag, until it is back or forgotten.
- A machine that returns keeps all its trimmed samples before the feed's last flag, though the log may have had most of them.
- Plans have two more fields. One that an earlier release stored knows its holders only once they have reported.

## Left

- Only guests hold input after a wait. A `read --follow`, a trigger, or a guest that is stopped has just the retention, which a backlog can pass in seconds.
- Flags that a head commits in the moment before it fails are not counted. If no more follow, and their samples' machine stays away beyond the retention, it deletes those.
- A run with no rate at all holds nothing for its guests.
- The folder of a receiver started by hand is no machine's, so `delete` neither asks nor removes it.
