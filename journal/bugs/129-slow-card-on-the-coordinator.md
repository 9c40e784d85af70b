# 129: a coordinator with a slow card blamed sound machines

**How it showed.** In the simulator, a run of 6 s was not done after two minutes, and had rewound many times.

**Cause.** Every report reached the coordinator late, and nothing told it how old a report was.

**Fix.** A report echoes the time of the last directive. A coordinator that gets most reports over a second late, for three seconds, hands its role on (`coordinator/health/failure_detector`).

**Test.** `tests/sim/failover/slow_card_test.cpp`.

**Cost.** A field more in a report and in a directive.

**Found by** the review that listed the known bugs at c29404f.
