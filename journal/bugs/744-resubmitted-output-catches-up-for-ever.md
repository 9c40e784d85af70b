# 744: After a resubmission, an output with no feed caught up for ever

[103](103-output-catches-up-for-ever.md) came back once the live run had been submitted again, even with the same rate: status was never clean, and a plain `read` exited 1.

**Cause.** The schedule gave no ceiling for a tail that was opened before the latest submission.

**Fix.** Only a submission that begins a new schedule counts. That one also seals the outputs, so that their next epochs lie wholly under it.

**Test.** `tests/system/logs/resubmitted_output_catches_up.py`.

**Cost.** A seal of each output when a live run's rate or last round is changed, which rewinds it anyway.

**Found by** an independent tester, who attacked the fix of 103.
