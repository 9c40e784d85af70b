# 309: `recover` exited 2 if a run was deleted while it reported

**How it showed.** It had succeeded, and left out what it had to say of the other runs.

**Cause.** It asked for the status of each run of an earlier listing, and took a refusal for its own.

**Fix.** It says so of that run, and goes on.

**Test.** `tests/system/recovery/recover_succeeds_when_an_audit_ends.py`.

**Found by** the promise check.
