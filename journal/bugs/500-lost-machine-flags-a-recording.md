# 500: a lost machine had a recording's antenna flagged

A source with no `{from}` took longer than `--flag-silent` to print what the log had, and the rest of its night became flags.

**Cause.** The attendant saw only that nothing reached the log.

**Fix.** The agent reports a source that is printing rounds which the log has, and the attendant counts it as heard, and stops flagging it.
One that is only playing again what added nothing the last time does not count, so a recording that is too short is still flagged.

**Test.** `radio/tests/system/attendant/lost_machine_flags_no_recording.py`, `radio/tests/system/attendant/short_recording_is_still_flagged.py`, also with a recording that is too short.

**Cost.** The output waits while the source catches up. Reports and status have a new field.

**Found by** an independent tester of the sources.
