# 5201: a span that was pinned just in time could never be exported

**Kind.** `export` exited 1 for a pinned span that audited as identical. Found by a trial.

**Cause.** Feeds are kept back to a checkpoint, and outputs are not. So the output between the checkpoint and the span may be gone before the pin is made, and the planner wanted it. Its way round that was only for a run that had ended, and began the output where trimming had got to, beyond the pin.

**Fix.** Any span with a first round may take that way, and its output begins where the kept rounds around that one do.

**Test.** The case `late` of `tests/system/archives/export_finds_its_checkpoint_under_its_own_pin.py`.
