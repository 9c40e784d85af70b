# 106: after a restored snapshot, a run with `--retain` never computed again

One history had trimmed more input. The other had saved more output and later checkpoints, and deleted the earlier one. `recover` kept the shorter output, to which no
checkpoint led any more.

**Cause.** No plan says how far an open tail has got, so a plan that had trimmed more input kept its own output, in case that was the longer.

**Fix.** During a recovery every agent reports how far its disk has each output's tail, and the longer output is taken. If the machines that know are away, and input has been trimmed,
the version whose output would be dropped is kept as a fork.

**Test.** `TheLongerOutputIsTakenThoughTheOtherHistoryHasTrimmedMoreInput` in tests/unit/cluster/reconcile_test.cpp, and tests/system/recovery/checkpoint_survives_any_boot_order.py.

The script used to wait for a snapshot with three copies among six machines, and timed a kill to miss a trim. Once such a snapshot had four copies, it set its case up only by accident: in 284 s, or not in 420.
It now builds the case on seven machines, in 27 s, and fails as described when the fix is taken out.

**Cost.** Reports have a new field. Where two histories meet, a recovery waits for one more report from each machine.

**Found by** the review that listed the known bugs at c29404f.
