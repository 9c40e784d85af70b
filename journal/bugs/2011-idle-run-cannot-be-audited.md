# 2011: An idle run cannot be audited after a burst

**Open.** A run with `--rate max` is fed a burst that is longer than its `--retain`, and falls idle. `audit` exits 2: it has "no checkpoint in what is left".

**Promise.** A1: an audit of a sound run says `identical`.

**Cause.** An audit starts only from a record, and the retention is shorter than a stretch. `choose_stride` allows four records a second at most, which without a rate it takes for 5,000 rounds of a light graph. The first guess, that a burst passes its cuts, was wrong: a retained cut is there, and `export` finds it.

**What was tried.**

| attempt | what came of it |
|---|---|
| A stride of a third of the retention, by `--checkpoint-every 166`. | Each of three bursts could be audited. But 500,000 rounds took 2.8 and 4.7 s in place of 1.9 and 2.0, on a busy host. And records were dropped, so rounds had no fingerprints, which a plugin's output needs. |
| With no record left, the planner gives the oldest retained cut as `KeptCheckpoints::first`, and the audit borrows it as it does an import's. `why_rerun_is_refused` lets such a cut pass. | The test passed eight times of eight. But nothing makes the source keep that cut for the audit. In seed 73 of `--analysts` an audit was accepted, and then failed with "no disk has the checkpoint at round 8 any more". It was undone. |

The second needs two things more. The coordinator must check at the submission that the cut is still retained, and `choose_retained` must keep it while a re-run borrows it.

**Meanwhile** export the run and audit the archive, or submit it with a `--checkpoint-every` of a third of its retention.

**Test.** `tests/system/archives/idle_run_can_be_audited_after_a_burst.py`.

**Found by** a tester of the fixes.
