# 1425: a source that fails again while it catches up has its recording flagged

**Open.** With `--flag-silent`, a source is killed, and once more before it is back at the end of its log. The third is sound, but is taken for silent while it passes over what the log has: 22,900 rounds that its recording has were flags.

**Promise.** "A source that is printing or feeding rounds which the log has, after a restart, is not silent" (docs/correlator.md).

**Cause.** `Sources::note_failure` takes any source that ended behind the log for a recording that is too short, even one that a signal ended. Up to `fell_short_at`, the next does not count as catching up.

**Test.** `radio/tests/system/attendant/source_that_dies_while_catching_up_is_not_flagged.py`

**Found by** a tester of the clients and connectors.
