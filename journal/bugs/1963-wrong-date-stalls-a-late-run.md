# 1963: A source with a wrong date stalls a run that was submitted after its start

**Open.** A run is submitted over a minute after its `--start`. One live VDIF source has stamps from before that start. It is never flagged, and the graph waits. So it is in any run until the stamps reach round 0, if they are under 25 minutes early.

**Promise.** The cluster flags an antenna whose log gets nothing for `--flag-silent` (docs/correlator.md).

**Cause.** It gives the same bytes at the same times as a recording that begins early and is read in real time. This remains of [1546](1546-wrong-date-is-never-flagged.md).

**What was tried.** To go by its pace alone. That [flagged a sound recording](1691-slow-early-recording-is-flagged.md), and was undone.

**Test.** `radio/tests/system/attendant/wrong_date_is_flagged_in_a_run_that_began_earlier.py`

**Found by** the developer who fixed 1546.
