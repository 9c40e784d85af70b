# 957: Kept checkpoints that could not be read when a run was opened stayed unknown

A passing read error hid them from audits and pins for as long as the run stayed open on that machine.

**Cause.** One file shows which nodes all those of its group have. If none could be read at first, the scrub read them later, but did not count them.

**Fix.** Any file that is read and is sound shows that too.

**Test.** tests/unit/checkpoint/stretch_store_test.cpp.

**Found by** a developer, who read `StretchStore::learn_group`.
