# 2904: `switch` refused a guest whose graph has no `start`

**Kind.** A wrong refusal, after a change. It had started the next recording by then, so both were left running.

**Cause.** A guest takes over another's orders only if both count rounds alike. That was asked of the old guest's graph, though a guest counts them as its recording does.

**Fix.** The start and rate that the old guest has from its recording are compared.

**Test.** `guest_with_no_start_follows_one_of_another_recording.py`.

**Found by** the promise check (`switched`, seed 369916).
