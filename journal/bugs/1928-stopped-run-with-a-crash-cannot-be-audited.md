# 1928: A run that is stopped before its stage's crashes fail it cannot be audited

**How it showed.** A stage crashes, and takes a few seconds over it. The operator stops the run. Its `audit` and `replay` exit 1 with the crash, and `export --trust-code` dies of SIGABRT with no message, though no saved round needs the round of the crash.

**Promise.** A1 and A6: saved rounds can be audited and exported.

**Cause.** The fix of [1711](1711-done-run-with-a-crash-cannot-be-audited.md) asks for `RunState::done`, in `safe_ends` and in `Export::run_again`. This run is `RunState::stopped`.

**Fix.** Both go by whether the run has ended, in whatever way.

**Cost.** None.

**Test.** `tests/system/archives/run_that_is_stopped_before_its_crash_counts_is_audited.py`

**Found by** a tester of the clients and connectors.
