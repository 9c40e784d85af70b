# 128: one machine that was short of memory stalled the run for good

**How it showed.** The run rewound once a second for ever, beside three idle machines.

**Cause.** A shortage only broke the generation, and the next one put the node in the same place.

**Fix.** After twelve tries, a good ten seconds, the run's nodes keep off that machine, for 30 s, and then for twice as long each time (`coordinator/nodes/shortages`). If that leaves none, all are tried again.
What a machine with no node lacks no longer breaks a generation.

**Test.** `tests/system/failover/run_goes_on_past_one_short_machine.py`, and `Failover.NodesLeaveAMachineThatStaysShortOfMemory` in the simulator.

**Found by** the review that listed the known bugs at c29404f.
