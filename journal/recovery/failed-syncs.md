# The disk stops the agent after a failed sync; its callers do not

**The problem.** `tests/system/disks/failed_sync_test.py` failed once, at a load of 263 on 32 cores: a minute after it was told to
fail one sync, an agent was still running. We do not have the record of that run.

**The first guess was wrong.** We suspected the way out: the agent joins its disk, etcd and relay threads and reaps its
nodes while the exception unwinds. But we failed 432 syncs, with three clusters on three cores, and for 157 of them 18 busy
loops there too. The agent exited every time, within 1.6 s. All 432 were syncs of a log or a checkpoint.

**The cause.** Five places were handed `DiskResult::failed`, and each had to remember to stop. Logs and checkpoints did. The
plan, the graph and the disk's label took it for success. Those are a tiny share of the syncs, unless the machine has just been
taken for dead: then its logs have moved, and the first thing that it writes may be the plan that says so. A starved host does that to
sound machines. So we froze a feed's holder for a second, and failed its next sync:

| | tries | the sync was of the plan | the agent ran on |
|---|---|---|---|
| before | 20 | 7 | 7 |
| after | 20 | 8 | 0 |

That is the symptom, from a cause that the load explains; without the record we cannot prove that it was that run's.
It is a fault of the system either way. The saved plan is how an agent knows that etcd has gone back in time, and the label
and the graph are written only once.

**The options.**

- Add the check to the callers that lacked it. The next new file would lack it again. It also misses a write whose owner has gone
  before the result comes, since its callback is dropped.
- Let the `Disk` throw, so that no callback ever sees a failure. **Chosen:** `stop_if_failed` in `src/core/disk.hpp`, which the real
  disk and the simulated one both call.

Now that any failure stops the agent, one that was not real had to go: having no descriptor with which to open a folder counted
as a failed sync of it. It counts as a full disk, and is tried again.

**Why the simulator missed it.** It checked that an agent stops *only* for a failed sync, and not that it always does.
`FailedSync.StopsTheAgentWhicheverFileItWasOf` fails each of an agent's first 20 syncs in turn. With the old behaviour the agent outlives four.
