# 2011: An idle run cannot be audited after a burst

**Open.** A run with `--rate max` is fed a burst that is longer than its `--retain`, and falls idle. `audit` exits 2: it has "no checkpoint in what is left".

**Promise.** A1: an audit of a sound run says `identical`.

**Cause.** By the code, a burst passes its cuts at once, so none lies within the retention, and `choose_retained` keeps none from before the trimmed output.

**Test.** `tests/system/archives/idle_run_can_be_audited_after_a_burst.py`.

**Found by** a tester of the fixes.
