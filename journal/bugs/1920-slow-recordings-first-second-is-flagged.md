# 1920: A sound recording is flagged while its first second is read slowly

**Open.** One station's file begins with round 0, and comes at a tenth of real time for 8 s, without a pause. Some 2,700 of its 7,000 rounds are flags for good. It takes only a first second that needs longer than `--flag-silent`.
So it is if a slow recording that begins over a minute early is two files that overlap by 0.3 s.

**Promise.** C8: a slow disk flags nothing (docs/correlator.md).

**Cause.** `VdifConverter::pass_on` gives nothing while `awaits_rate` holds and frames keep coming, and `on_skipped` reports only rounds before the feed. So the agent hears of no progress. 5a247431 logs it all.
The overlap is what remains of [1691](1691-slow-early-recording-is-flagged.md): `SourcePace::stays_behind` takes a single step back for a stuck clock.

**Test.** `radio/tests/system/attendant/slow_recordings_first_second_is_not_flagged.py`

**Found by** a tester of the clients and connectors.
