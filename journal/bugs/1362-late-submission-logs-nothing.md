# 1362: A recording that was submitted over a minute after its start logged nothing

**Found by** a tester who followed the checklist. The remedy had been a warning there.

**Cause.** At round 0 the host's clock vouched for the stamps only if the start was not from before the submission ([262](262-receivers-refuse-after-an-outage.md)), so that a wrong `--start` would log no flags.

**Fix.** That exception is gone. Round 0 is treated like any other after a time with no receiver: stamps that agree with UTC are taken, for up to a week. A run full of flags can be deleted, but the sky does not come again.

**Cost.** A `--start` that is some days too early logs those days as flags, which take as much room as samples. Samples beyond `--hold` are lost while they are written.

**Test.** `radio/tests/system/packets/late_submission_is_logged.py`.
