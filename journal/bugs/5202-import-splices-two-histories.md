# 5202: `import` spliced two histories of a recording

**How it showed.** A cluster was restored from a backup, and fed other rounds. One archive from before and one from after overlapped, and differed. `import` of both exited 0, with input that never was.

**Cause.** It compared only the run's id, its graph and the rounds' numbers. Rounds that are logged already are not fed again.

**Fix.** Before anything is submitted, every overlap is compared, byte for byte. The hashes would not do, since two archives' blocks begin at different rounds.

**Cost.** Overlaps are read twice more. A follower's spans have none.

**Left.** Two histories' spans that meet and do not overlap have nothing to compare.

**Test.** `test_spans_of_two_histories_make_no_recording`, in `tests/system/archives/archive_test.py`, seen to fail without the fix.

**Found by** a trial.
