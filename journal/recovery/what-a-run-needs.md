# What a run needs, and where it has been seen

## The problem

A clean status and "can be switched off" were each worked out from complaints, by separate code. Where nobody complained, all was taken to be well.
Three cases were reproduced, with real processes or in `tests/sim/logs/redundancy_test.cpp`:

- Three of five machines were drained, and then put back. Six closed runs stayed on two disks under a clean status. A closed run was checked again only
  when one of its own holders was disturbed, and those three were no longer holders.
- Both holders of a trimmed run's only checkpoint hung. Checkpoints are known only from reports, so nothing said that those two had any, and `drain` released both.
- With the other disks full, no copy of a pin's checkpoint could be ordered. "Nothing is being mended" passed for "nothing needs mending", and `drain` left it on one disk.

## What we chose

`coordinator/runs/needs` lists what a run needs. Each need is met, lacking or unknown, and names the machines that it relies on. A need that is not met relies on
every machine that has not been heard. Status is clean if all are met, a machine may go if none relies on it, and a run that is closed leaves the same two facts in the index.
`coordinator/status/describe` only finds the words.

The index also says for how many machines the run was found sound. It is checked again if there are more, up to the ten that the widest code uses.

How many copies a checkpoint is owed now depends on the machines in service, and not on how many of them have room. Only trimming settles for fewer, since it is what frees room.

## Options that we did not take

These were weighed, and not built, so they have no figures.

- **List the holders of checkpoints in the plan,** as for logs. Then an absent machine's share would be known. But checkpoints change several times a second, and the plan must not.
- **Check every closed run whenever any machine comes.** It is simpler, but at four runs a second a thousand runs would be in doubt for minutes after each restart.
- **Never release a machine that is away.** To drain a dead machine before it is replaced is ordinary work, and is safe once all has been seen elsewhere.

## What went wrong on the way

- At first every record within a pin was a need. A crash often loses one for good, and once a machine was off it could not be told from one on that machine's disk.
  Two of about 1,100 seeds of `--analysts` never came clean. A pin now remembers which records no disk had when all were last seen.
- An audit's borrowed outputs were counted as its own, and after a recovery never came clean: three of the same seeds.
- Fresh seeds then found two older faults. Status was clean while a seal was still copying acknowledged rounds that a new coordinator had not counted. And a run that was closed
  while a drain gave way was not opened again when the drain resumed, so the drain waited for the scrub to come round.
- The planted bug "a drain forgets an ended run's checkpoints" had been missed. We think that records, which travel on the same lane, held the drain up for as long.
  The simulator now also drains machines that are off, for which nothing else waits, and demands three copies' worth under a clean status.
  That bug now fails seed 10, and three new ones fail seeds 1, 31 and 651.

## A file that is deleted under its agent

The checker once found 15 rounds with two copies of three under a clean status, five seconds after it had deleted a machine's log files. The agent makes the file anew
with its next write, and believes in the hole before that until something reads it. The scrub forgot only the records that it had just read, and a pass ends where the
log did when the pass began. So the agent mended most of the file, status came clean, and the rounds written between the start of that pass and the deletion waited for the next,
which on a starved host is seconds away. We reproduced that in the simulator; the checker's own record was not kept.

Now one synced record that reads as absent or as zeros discredits its whole file, until each round has been fetched again or found sound. A flipped bit still costs one record.
To list every folder every second would notice sooner, but a listing syncs each file. Until the first read, a deletion is as invisible as any other damage.

## Output within a pin

Recomputation looked only at rounds after the trim, and started only from checkpoints that a run could go on from. It now looks at all rounds that are kept, and may start from a pin's record,
which nodes fetch as a re-run's do. The trimmed input beyond the pin is a gap like any lost input, so the existing rule for how far a replay reaches covers it.
The other way was a hidden replay run that writes into its source's log. That would not hold up new output, but it would be a third way to compute output again.
