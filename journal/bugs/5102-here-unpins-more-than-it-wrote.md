# 5102: `trigger --here` unpinned more than it wrote

**How it showed.** A trigger with `--longest 30` had pinned 20 s. `--here`, with the default, wrote 10 s, called that whole, and removed the pin.

**Cause.** A pin's name says which event it is for, and nothing compared its span.

**Fix.** If a burst's pin reaches beyond what this trigger would pin, the burst grows to cover it.

**What failed.** At first each end was compared by itself. But a pin also holds the event's own round of the output, which hides a short span's end: the test got rounds up to 384 of 501. Always taking the pin's end would make a dump depend on whether it had been pinned.

**Test.** `test_all_that_was_pinned_is_written_whatever_longest_says_later`, in `radio/tests/system/correlator/trigger_retention_test.py`, seen to fail without the fix.

**Found by** a trial.
