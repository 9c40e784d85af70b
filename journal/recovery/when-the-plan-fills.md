# When the plan fills up

Replaced by [records of their own](runs-and-their-records.md), which have no such ceiling.

## The problem

The plan is one value in etcd, of at most 1 MiB, and every failure adds a segment to each log that it touches. We had listed
that as a limit without asking what happens on reaching it. What happened was an assertion.

The checker's author grew a plan of 4,600 outputs by restarting its machines. At 1,047,459 bytes the coordinator aborted, then
its successor, and so on until one machine was left; and the same after restarting them all. Nothing was lost, but the run could
never go on. A graph of 5,500 outputs with long names did it at `submit`.

With 512 feeds, a restart of everything added 6.2 KB. That is 12 bytes a segment, and about 20 with a real night's round numbers
and 600 machines. So it takes some hundreds of failures on 8 machines: one that keeps rebooting could do it in a night.

## The options

Only the last was built. The others fail by argument.

| | why not |
|---|---|
| Compress the plan. | It moves the cliff, and makes its place depend on the data. |
| Merge old segments. | A record's checksum and its file's name include the epoch, so merging means rewriting the data, on two disks, during a run. |
| Keep each log's old segments under a key of its own. | This is the way to lift the limit. But a seal would no longer be one compare-and-swap, on which [the model](log-seal-model.md) rests, and there would still have to be some end. |
| Fail the run. | A failed run's feeds are still logged, on purpose, so the plan would go on growing. |
| Refuse to finish seals. | A log that is closed cannot say where it ends, so it could not be read to its end or exported. |
| **Stop taking frames, and go on sealing.** | |

A seal adds a segment only if its epoch has frames. So once the heads take no more, each log can add one segment, however many
failures follow. The coordinator marks the plan `full` while there is room for that
(`PlanRoom`, since deleted). It is the same stall as a full disk's: `feed` and status say why, status has warned
from 75%, and everything can be read. Trimming makes room, and then the logs go on by themselves.

The list of lost rounds can still grow while the plan is full. It would take some ten thousand separate losses of both copies to use up the slack.

## What else a long run of failures showed

**Trimming stood still for up to 16 s** under continuous faults, and we had guessed that checkpoints were lagging. A trace of the
checker's `turnover` (seed 844660) showed otherwise. Trimming was tried once every 2 s, and four tries running fell in the middle of a
recovery, when a new head had not yet heard from its writer or a new coordinator from the machines. Between those tries it could have gone ahead.

Our first fix kept the turn until some log had been trimmed. The test written for it failed, with 8 of 2,850 rounds
trimmed: the output, which is ready first, used up the feed's turn. Now each log has its own.

**Rounds were called lost while the head still had them in memory.** It keeps up to 16 MiB for read-only followers, and gave those to readers
but never to a mender. It now does, if its own disk fails it too. That saves only the latest rounds, and only while somebody follows; it is not a third copy.
At first the coordinator could still decide on a loss before the mending was synced, and a test on an overloaded host saw one called and then called off.
The head now reports what it has in memory, and those rounds are not counted as missing.

**The scrub could take a whole disk.** It read one batch every 100 ms, and a batch is at least one frame. With frames of 64 MiB that was 640 MB/s for each
machine, and on one host three agents starved etcd and stopped the graph with no fault at all. It now pays for a large record with as many
turns, and starts no read while one is out.
