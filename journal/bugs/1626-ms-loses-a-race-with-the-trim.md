# 1626: `ms` that is started on a run with `--retain` may exit at once

**How it showed.** With no `--from`, on a sound cluster, 2 of 40 starts exited 1 with `earlier rounds were trimmed`, and wrote nothing. With `--follow`, the rest of the night would then be trimmed unwritten.

**Promise.** `ms` takes the output from any round on, and may be given again (docs/correlator.md).

**Cause.** `SubBand` begins at the very round up to which the log was trimmed when it asked, and holds nothing. The next trim, a second later at most, ends it unless it has read beyond that. By the code, `beam` and Python's `radio.read` and `radio.follow` begin there too.

**Fix.** A reader that asked for all that is kept begins wherever trimming has left off when its first frames come. `ms`, `beam`, `spectrum` and Python's `radio` all say so. To try again from outside would lose the race each time on a slow network, and a pin would take the full key.

**Cost.** None. A reader that is overtaken after its first frames still fails, since it would otherwise leave a gap.

**Test.** `radio/tests/system/correlator/ms_can_begin_on_a_run_that_is_being_trimmed.py`

**Found by** a tester of the clients and connectors.
