# 1920: A sound recording is flagged while its first second is read slowly

**How it showed.** One station's file begins with round 0, and comes at a tenth of real time for 8 s, without a pause. Some 2,700 of its 7,000 rounds are flags for good. It takes only a first second that needs longer than `--flag-silent`.
So it is if a slow recording that begins over a minute early is two files that overlap by 0.3 s.

**Promise.** C8: a slow disk flags nothing (docs/correlator.md).

**Cause.** `VdifConverter::pass_on` gives nothing while `awaits_rate` holds and frames keep coming, and `on_skipped` reports only rounds before the feed. So the agent hears of no progress. 5a247431 logs it all.
The overlap is what remains of [1691](1691-slow-early-recording-is-flagged.md): `SourcePace::stays_behind` takes a single step back for a stuck clock.

**Fix.** Frames stop waiting for the rate once they have done so for 3 s, or for `--flag-silent` if that is less, and the attendant [is about to flag the feed](1692-stalled-pipe-loses-an-overtaken-frame.md). A live stream has shown its rate by then.
A clock counts as stuck only if it has stepped back twice, and does so every two seconds or more often.

To report the waiting frames as progress was rejected. A plain `feed` has no agent to tell, and a source of the wrong rate, which starts again and again, would never be flagged.

**Cost.** A recording of the wrong rate that is read so slowly has up to two seconds logged before it is refused.

**Test.** `radio/tests/system/attendant/slow_recordings_first_second_is_not_flagged.py`, and `Vdif.ASlowStreamWaitsForItsRateOnlyUntilItWouldBeFlagged`.

**Found by** a tester of the clients and connectors.
