# 1626: `ms` that is started on a run with `--retain` may exit at once

**Open.** With no `--from`, on a sound cluster, 2 of 40 starts exited 1 with `earlier rounds were trimmed`, and wrote nothing. With `--follow`, the rest of the night would then be trimmed unwritten.

**Promise.** `ms` takes the output from any round on, and may be given again (docs/correlator.md).

**Cause.** `SubBand` begins at the very round up to which the log was trimmed when it asked, and holds nothing. The next trim, a second later at most, ends it unless it has read beyond that. By the code, `beam` and Python's `radio.read` and `radio.follow` begin there too.

**Test.** `radio/tests/system/correlator/ms_can_begin_on_a_run_that_is_being_trimmed.py`

**Found by** a tester of the clients and connectors.
