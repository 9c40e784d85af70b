# 707: An output that was closed, and a checkpoint just beyond its known end, waited for each other

After a recovery without one of the output's disks, a run with `--retain` stood for good, and status said that no machine had a checkpoint.

**Cause.** A cut is usable only if the output is known to be saved up to it. The tail was abandoned, which raises that count, only if some cut was usable.

**Fix.** It is abandoned also if a cut would be usable with what can be read of it.

**Test.** `tests/system/recovery/checkpoints_go_on_after_a_recovery_less_one.py`.

**Found by** an independent tester of the log.
