# 191: resuming one run at a very low rate stopped every run

**How it showed.** Agents hung up on every coordinator, with "an absurd schedule", and all runs rewound every 3 s.

**Cause.** Round 0 is dated at the present round divided by the rate. Beyond 73 years an agent refused that, and with it the whole directive, which has every run.

**Fix.** The schedule's age is never given as more than 60 years. A resumption that would need more is refused, and names the least rate. If the plan does not
show how far the run is, it fails with that message instead, and can be resumed.

**Test.** `tests/system/failover/slow_resumption_spares_other_runs.py`.

**Cost.** After twelve hours at 20,000 rounds a second, the least rate is 0.5.

**Found by** the review that listed the known bugs at c29404f.
