# 937: `export` signed half of a run as the whole, after a recovery

The run had been done, and was resumed on two machines that were away when etcd was recovered. `read` exited 1, and `export` 0.

**Cause.** If the plan said `done`, `export` took its last round for every output's end, without asking.

**Fix.** It asks the log, as `read` does. With no answer it takes the last round only if no recovery or catch-up has left the end in doubt.

**Cost.** Until those machines are back, such a run is exported only with `--to`.

**Test.** `tests/system/archives/export_of_a_done_run_never_ends_early.py`, which was seen to fail without the fix.

**Found by** an independent tester.
