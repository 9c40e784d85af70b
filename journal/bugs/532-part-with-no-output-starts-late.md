# 532: an archive could not be audited or pinned from the round that it was said to begin at

**How it showed.** It takes a span, and a part of the graph that has no output.

**Cause.** That part started at the last checkpoint before `--from`, which can be later than the other parts' first outputs.

**Fix.** It starts no later than those, unless that has been trimmed (`archive/export_plan`). Archives that were made before are as they were.

**Test.** `tests/system/archives/import_is_used_from_its_first_round.py`.

**Found by** an independent tester of the operator's tools.
