# 1362: A recording that was submitted over a minute after its start logged nothing

**Found by** a tester who followed the checklist. The remedy had been a warning there.

**Cause.** At round 0 the host's clock vouched for the stamps only if the start was not from before the submission ([262](262-receivers-refuse-after-an-outage.md)), so that a wrong `--start` would log no flags.

**Fix.** That exception is gone. Round 0 is treated like any other after a time with no receiver: stamps that agree with UTC are taken, for up to a week. A run full of flags can be deleted, but the sky does not come again.

**Cost.** A `--start` that was some days too early logged those days as flags, and samples beyond `--hold` were lost meanwhile. So a new run with receivers is now refused if its start was over an hour ago, at submission, when somebody is there to mend it. Only a receiver that the user starts refuses the packets instead, and names `--max-gap`.

**Test.** `radio/tests/system/packets/late_submission_is_logged.py`, and `radio/tests/system/packets/start_of_days_ago_is_refused.py`.
