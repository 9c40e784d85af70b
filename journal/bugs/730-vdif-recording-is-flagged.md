# 730: a lost machine had a VDIF recording flagged

With `--flag-silent` and a source `recording | tidelock feed --vdif --from {from}`, two fifths of its rounds were flags after one machine was killed.

**Cause.** The new `feed` passed over what the log had without a sign, so the attendant took its antenna for silent. The fix of [607](607-recording-sent-by-feed-is-flagged.md) counted only what came out of the decoder.

**Fix.** It also tells its agent how far it has skipped.

**Test.** `radio/tests/system/attendant/lost_machine_flags_no_vdif_recording.py`.

**Found by** an independent tester of the clients and connectors.
