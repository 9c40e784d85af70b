# 926: one stage's flush-to-zero changed another's bytes in `reference` and in an archive's audit

**Cause.** There they share a thread, and so its floating-point mode. The audit called a sound run different.

**Fix.** Each stage has a mode of its own there, as on a cluster (`graph/shared_thread`).

**Test.** `tests/system/cli/one_stages_flush_to_zero_spares_another.py`, which was seen to fail without the fix.

**Cost.** The mode is switched around each step of an audit; not measured.

**Found by** an independent tester of the clients and connectors.
