# Model-checking the log's seal

This was the seal of mirrored pairs. `model/` now has [that of the quorum log](quorum-seal-model.md).

The input log is the one thing that cannot be recomputed, and its bugs need a false suspicion, a crash and a late
message in just the right order. So the protocol went into spin (`model/`) while its code was still being written.

## What the first design lacked

Writing the model raised three doubts. Each became a switch, and each has a counterexample.

1. **Copied records must not advance the commit.** The design said "commit is the lesser of the two durable ends". The
   backup is fenced and reports nothing. The coordinator uses the head's report, one round, and has the backup copy it.
   Now both ends are 1, and the head acknowledges the round. The copy step is abandoned, the backup's earlier report is
   used, and the segment is sealed without the round. A report has to bound every later commit, so only appended
   records count.
2. **A holder must never believe an older plan.** Answers from etcd can overtake each other. A holder that reports and
   then sees "open" again appends past its own report.
3. **The plan must say where the tail went.** The copied rounds may have been on one disk of the old pair only. If
   readers look just there, one bad disk loses a round that they have seen.

## What is checked

Three machines, any number of crashes, false suspicions and abandoned copy steps, one disk that loses any of its
records, any next pair, stale plans, and any report ever sent. After every step: a round that could have been shown
had been durable on two machines, lies inside its segment, has one value, and is on a disk that the plan names.

| rounds | seals | states | search | result |
|---|---|---|---|---|
| 2 | 1 | 4,971,591 | complete, 15 to 22 s | holds |
| 1 | 2 | 8,668,619 | complete, 30 to 39 s | holds |
| 3 | 1 | 137 million | bit-state, stopped after 420 s | nothing found |
| 2 | 2 | 162 million | bit-state, stopped after 420 s | nothing found |

| switch | what fails |
|---|---|
| trust a restarted holder | a shown round lies beyond the seal |
| report before fencing | the same |
| report with writes in flight | the same |
| believe an older plan | the same |
| commit copied records | the same |
| acknowledge one copy | a shown round was never on two machines |
| skip the copy step | the same |
| append after a restart | a round is written twice in one epoch |
| forget where the tail went | no disk that the plan names has a shown round |
| two bad disks | the same, as it must: that is beyond two copies |

No switch trips the check for two values of a round, because the seal's check always fails a step earlier. The twelve
runs take 77 s on 2 cores of a shared host.

## Keeping it small

There are no message queues. A message is a fact that its receiver may use at any later time, the coordinator may pick
any report ever sent (which is all that a zombie can do, given compare-and-swap), and a commit mark is any earlier commit.

The first version counted incarnations and let each machine's view lag freely: 22 million states and 49 s for two rounds,
with only two crashes. An incarnation is only ever compared with the one in a segment, so it became a flag there, and a
stale view matters only while it permits appending. That gave 5 million states, with no limit on crashes.

## What is not checked

Progress, trimming, background repair, flipped bits, and a disk that turns old under a running agent. Nor the code: this
is a model of the rules, and whether the code keeps them is for the simulator to find.
