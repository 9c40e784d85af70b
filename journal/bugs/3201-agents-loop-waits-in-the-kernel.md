# 3201: An agent's loop waited for the file system's journal, and for every core of the host

**How it showed.** `nodes_test.py` failed in two whole runs of the tests, with up to a third of the CPU stolen: a sound machine was taken for dead. Five copies on six busy cores failed twice.
We sampled the kernel stacks of four agents' main threads, 6,400 times in one run:

| | samples |
|---|---|
| idle | 3,609 |
| running, or waiting for a core, which was three quarters of that | 2,594 |
| futexes, `vfork` and `waitpid` | 51 |
| `synchronize_rcu`, under `socket` and `openat` | 4 |
| ext4's journal, under a read | 2 |

**Causes.** The last two are rare, but nothing bounds them, and neither is needed.

- A process with threads waits for an RCU grace period each time its table of descriptors doubles. That needs every core, including one that the hypervisor has taken away.
- The loop reads fresh bytes itself, with `RWF_NOWAIT`. The read still notes the time of access, and that waits while the journal commits.

**Fix.** The agent grows its table before it starts a thread, and opens such files with `O_NOATIME`.

**Not fixed.** Neither was shown to have caused those failures, and the main cause is plain starvation: in its longest spell an agent ran for 69 ms and waited for a core for 320. One that is silent for half a second is meant to be taken for dead. The test uses at most 1.9 cores in any second, so the two that it reserves stand.

**Tests.** `RealDisk.AReadOnTheLoopsThreadLeavesTheJournalAlone`, which was seen to fail without the fix, and `Process.ItsTableOfDescriptorsCanBeGrownInAdvance`.

**Found by** CI.
