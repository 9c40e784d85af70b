# 1691: A recording that begins over a minute early is flagged while it is read slowly

**How it showed.** One station's file begins 70 s before round 0. For 12 s it comes at a twentieth of real time, or at 0.95 of it, and then fast. Some 4,000 of its 7,000 rounds are flags for good.

**Promise.** A slow disk flags nothing (docs/correlator.md).

**Cause.** New with the fix of 1546, which brings [1420](1420-recording-that-begins-early-is-flagged.md) back in part. `SourcePace::stays_behind` takes any pace below 0.1 for a stuck clock, and any from 0.9 to 1.1 for a wrong date. The second was known as a cost. A stuck clock goes round within one second, and a slow file never goes back.

**Fix.** Pace alone condemns no source. A clock counts as stuck only if its stamps also go back.

**Cost.** [1546](1546-wrong-date-is-never-flagged.md) came back, and [part of it remains](1963-wrong-date-stalls-a-late-run.md): a stall is better than a loss.

**Test.** `radio/tests/system/attendant/slow_recording_that_begins_early_is_not_flagged.py`

**Found by** a tester of the fixes to the inputs.
