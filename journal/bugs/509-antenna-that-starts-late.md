# 509: `feed --vdif` refused an antenna that was dead when the night began

It exited 2 if the antenna came up later than `--max-gap`, or after the first flags were trimmed.

**Cause.** Logged flags vouched for a jump, and trimmed rounds were passed over, only once it had sent something. The allowance was also in samples, and not in bytes.

**Fix.** Flags vouch from round 0 too, by an end that is asked for afresh. Trimmed rounds are passed over if it has only flags for the first of them.

**Test.** `radio/tests/system/vdif/antenna_that_starts_late_is_taken.py`.

**Cost.** A jump that is damage is refused about a second later.

**Found by** an independent tester of the sources.
