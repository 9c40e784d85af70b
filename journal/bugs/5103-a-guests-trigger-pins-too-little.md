# 5103: A guest's trigger pinned only what its own outputs had

**How it showed.** An event soon after a guest's `--from`, as after any `switch`, reached back before it. The recording had those voltages, but trimmed them while the dump waited.

**Cause.** Only the guest was pinned, and a pin takes only rounds that every log of its run has.

**Fix.** If that leaves the burst's beginning out, the host gets a pin of the same name. It is removed first, since the guest's is a successor's bookmark.

**Wrong guess.** The host's pin was at first cut short too, because a guest's status lists the feeds that it follows, from its own first round.

**Test.** `test_a_guests_trigger_pins_what_only_the_host_has_and_outlasts_a_stop`, in `radio/tests/system/correlator/trigger_retention_test.py`, seen to fail without the fix.

**Found by** a trial.
