# 1711: A run that is done before its stage's crashes fail it cannot be audited

**How it showed.** A stage crashes in one of the last rounds, which no output up to `--rounds` needs, and takes a few seconds over it. The run is done, with all its rounds. Its `audit` exits 1 with the crash, and `export --trust-code` dies of SIGABRT with no message.

**Promise.** A1 and A6: saved rounds can be audited and exported. It is what is left of [1270](1270-failed-run-cannot-be-audited.md).

**Cause.** A run is done 300 ms after its outputs are, wherever its other nodes stand. But `safe_ends` in the planner of re-runs, and `Export::run_again`, hold the nodes back only if the run's state is failed.

**Fix.** They do so for a run that is done, too. Its plan has how far each node got, so a sound run is still repeated to its end.

**Cost.** An audit or an export of such a run does not step a stage through the rounds after its last known one, unless an output needs them. So it says `identical`, and nothing of the crash.

**Test.** `tests/system/archives/run_that_ends_before_its_crash_counts_is_audited.py`.

**Found by** a tester of the archives' fixes.
