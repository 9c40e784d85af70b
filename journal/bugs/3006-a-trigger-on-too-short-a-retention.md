# 3006: A trigger took a run that trimmed its bursts too soon

**Seen.** With a retention shorter than an event reached back, the first voltages were trimmed before the pin. Only `events.json` showed it.

**Cause.** Nothing compared the retention with `--longest`.

**Fix.** `trigger` refuses a run with a rate, or its host, that retains less than `--longest` and 10 s more.

**Left.** A run with `--rate max` has no time to compare, and `--here` is taken as it is. A storm of events, or a backlog after a wait, can still outrun a trigger.

**Test.** `test_a_schedule_that_would_trim_a_burst_before_its_pin_is_refused`, in `trigger_retention_test.py`.

**Found by** a review.
