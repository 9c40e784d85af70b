# 4522: A source-specific group was joined for any source

**Symptom.** The kernel's table had no source for a group in 232.0.0.0/8, so a router would have sent nothing.

**Cause.** Every group was joined in one way.

**Fix.** Such a group, or one in ff3x::/32, is joined for each `--sender`. With `0.0.0.0` it is joined as before. No router was tried.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_a_source_specific_group_is_joined_for_its_sender`.

**Found by** a trial.
