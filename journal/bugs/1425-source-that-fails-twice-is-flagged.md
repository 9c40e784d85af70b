# 1425: a source that fails again while it catches up has its recording flagged

**Symptom.** With `--flag-silent`, a source is killed, and once more before it is back at the end of its log. The third is sound, but is taken for silent while it passes over what the log has: 22,900 rounds that its recording has were flags.

**Promise.** "A source that is printing or feeding rounds which the log has, after a restart, is not silent" (docs/correlator.md).

**Cause.** `Sources::note_failure` takes any source that ended behind the log for a recording that is too short, even one that a signal ended. Up to `fell_short_at`, the next does not count as catching up.

**Fix.** A recording counts as too short only once two starts in a row have ended at the same round. How the source ended would not do: when a reader in a pipeline dies, the command after it exits 0.

**Cost.** A source that keeps failing at other rounds, all behind the log, holds the graph up, and status names it. One that fails twice at the very same round cannot be told from a short recording.

**Test.** `radio/tests/system/attendant/source_that_dies_while_catching_up_is_not_flagged.py`

**Found by** a tester of the clients and connectors.
