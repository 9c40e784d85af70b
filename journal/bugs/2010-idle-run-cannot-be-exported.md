# 2010: An idle run cannot be exported after a burst

**How it showed.** A run with `--rate max` is fed a burst that is longer than its `--retain`, and falls idle. `export` then exits 1, since no checkpoint is left. It worked in the last release.

**Promise.** docs/sizing.md: `--retain` keeps the last rounds, and what must last is to be exported.

**Cause.** The fix of 1721 takes a cut at the very end. The output is then trimmed past the only earlier checkpoint, which lies at the burst's start.

**Fix.** That fix was undone.

**Cost.** 1721 is open again.

**Test.** `tests/system/archives/idle_run_can_be_exported_after_a_burst.py`.

**Found by** a tester of the fixes.
