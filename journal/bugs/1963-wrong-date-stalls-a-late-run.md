# 1963: A source with a wrong date stalls a run that was submitted after its start

**How it showed.** A run is submitted over a minute after its `--start`. One live VDIF source has stamps from before that start. It is never flagged, and the graph waits.

**Promise.** The cluster flags an antenna whose log gets nothing for `--flag-silent` (docs/correlator.md).

**Cause.** It gives the same bytes at the same times as a recording that begins early and is read in real time. This remains of [1546](1546-wrong-date-is-never-flagged.md).

**What was tried.** To go by its pace alone. That [flagged a sound recording](1691-slow-early-recording-is-flagged.md), and was undone.

**Fix.** The two cannot be told apart, but from 12 hours on they need not be: whatever keeps to real time so far behind comes to round 0 only after the night. Such a source counts as silent in any run (`SourcePace`). [`--live`](2300-hour-early-source-or-recording.md) has since taken the place of that class.
[One that is less early](2300-hour-early-source-or-recording.md) still stalls such a run.

With that alone the test failed 3 times of 5 on a very busy host. The pace was taken from two marks, and each late one began the silence anew. It is now taken from the promptest marks.

**Cost.** A recording that begins over 12 hours before round 0 is flagged while it is read within 10% of real time. The graph used to wait those hours for it.

**Test.** `radio/tests/system/attendant/wrong_date_is_flagged_in_a_run_that_began_earlier.py`

**Found by** the developer who fixed 1546.
