# 4301: `switch` refused a guest that is no correlator, half way

**Kind.** The switch could never be finished, and two recordings were left logging. Found by a trial.

**Cause and fix.** Those of [2904](2904-switch-refuses-a-guest-with-no-start.md), which had been found separately.

**Test.** `guest_with_no_start_follows_one_of_another_recording.py`.
