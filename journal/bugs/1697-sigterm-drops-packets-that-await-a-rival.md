# 1697: SIGTERM soon after a step back drops the sound packets since, with exit code 0

**Open.** A digitiser stamps one second twice. It then sends 500 packets that have no rival, and the receiver gets SIGTERM. It logs none of those, and exits 0. The last release logged them all.

**Promise.** `receive` ends on SIGTERM once what it holds is logged, and stamps that step back cost none of the packets that follow (docs/digitisers.md).

**Cause.** `Quarantine::finish` calls `drop_unrivalled`, though 3 s of silence would have let them go on. This remains of 1477.

**Test.** `radio/tests/system/packets/packets_that_await_a_rival_are_not_dropped.py`

**Found by** a tester of the fixes to the inputs.
