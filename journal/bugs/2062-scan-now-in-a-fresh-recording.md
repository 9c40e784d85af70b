# 2062: In a recording of under ten minutes ago, `scan now` is put off to the clock's time

**How it showed.** A recording of five minutes ago is fed from files, with `scan now` between two fields. The scan begins at round 151,040, not at 2,304, so the second field is phased and labelled as the first. Nothing has failed, and the exit code is 0. 5a247431 is right.

**Promise.** `now` is when the next integration begins, and goes by the clock only in an outage (docs/correlator.md).

**Cause.** New with the fix of [1922](1922-outage-backdates-scan-now.md). `Controller::by_the_clock` takes any logs that stand or hurry within ten minutes of the clock for an outage, though they were never near it. By the code, an operator's fast clock is believed too, in any second in which the logs falter.

**Fix.** The clock counts only in a run that was first submitted within a minute after its start, or before it. A guest goes by its host.

**Cost.** In a live run that was submitted later than that, an outage still puts `now` in the past.

**Test.** `radio/tests/system/attendant/scan_now_in_a_fresh_recording_goes_by_its_logs.py`

**Found by** a tester of the fixes to the observatory's commands.
