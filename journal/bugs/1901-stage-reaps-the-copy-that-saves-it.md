# 1901: A stage's wait() reaps the copy that saves it, and other bytes are saved

**How it showed.** A stage with 4 MiB of state starts one child in each round, and takes its answer with `wait()`. `verify-stage` passes it. From the first checkpoint on, every saved round differs from the reference's. The run is `done`, and status is clean.

**Promise.** Promise 1, and `reference` gives the bytes that a cluster does.

**Cause.** `make_frozen_copy` forks an ordinary child, which the stage's `wait()` can reap. The fixes of 1403 and 1790 look only at what the stage does with `SIGCHLD`. A child that is cloned with another exit signal, or none, is hidden from `wait()`.

**Fix.** The copy ends with another signal, SIGSTKFLT, which hides it from `wait()`.

**Cost.** A stage that uses that signal gets no copy. Handlers of `pthread_atfork` no longer run for the copy, as they never did under `reference`.

**Test.** `tests/system/failover/stage_that_waits_for_any_child_gets_its_own.py`.

**Found by** a tester of the core.
