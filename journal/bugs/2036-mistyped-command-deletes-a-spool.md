# 2036: A mistyped command deletes the spool

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** The source's `--start` was wrong for three seconds of a wait. All before that was flagged.

**Cause.** A receiver removed files that had been kept under other options.

**Fix.** It leaves them until the log has passed their rounds.

**Cost.** Their room, until then.

**Test.** `tests/system/sources/spool_outlasts_a_mistyped_command.py`.
