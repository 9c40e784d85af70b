# 818: An export of a whole run started late while the machines with its first checkpoints were away

With `--retain` it exited 0, thousands of rounds short, and named nothing that it lacked. An audit or a replay with no `--from` began as late.

**Cause.** They took the earliest checkpoint that the machines which were up had reported, and never asked whether there should be an earlier one.

**Fix.** The first checkpoint that the logs allow is worked out from the plan, and an export asks the machines for it. If it cannot be had while a machine is away, or a folder is missing,
the command exits with 1 and names a `--from` that works. If no machine is away, it is gone, and the export names those rounds as "not in it".

**Test.** `tests/system/archives/export_does_not_start_late_while_machines_are_away.py`, which was seen to fail before.

**Cost.** Such a command needs `--from`, or the absent machine forgotten, even if that machine does not have the checkpoint either. An audit or a replay first waits 3 s for reports.

**Found by** an independent tester of the operator's tools.
