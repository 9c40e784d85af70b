# 1931: Two `operate` commands, each with a missing antenna, wait for each other

**How it showed.** Two antennas of five die, and each is given as `missing` to an `operate` of its own, as from a script. Both orders are confirmed. Neither antenna gets any flags, and the graph stands for good. It has no `--flag-silent`.

**Promise.** `missing` logs flagged frames for as long as `operate` runs (docs/correlator.md).

**Cause.** `Controller::pace` is the slowest antenna that is not missing in this process. That is the other's.

**Fix.** An antenna that has flags holds the pace no further back than the present of [1925](1925-one-antenna-puts-a-guest-off.md). A missing antenna gets one flag at once, so that other operators know it.

**Cost.** Flags may get ahead of a live antenna that lags and has had flags itself. That became [2220](2220-missing-antenna-is-flagged-too-far.md), whose fix has replaced this one.

**Test.** `radio/tests/system/attendant/two_operators_stand_in_for_two_antennas.py`

**Found by** a tester of the clients and connectors.
