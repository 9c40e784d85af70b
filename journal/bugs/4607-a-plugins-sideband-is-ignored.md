# 4607: A plugin's `--sideband` was ignored

**Symptom.** `--format FILE.so --sideband lower` exited 0, and every frequency was mirrored.

**Cause.** Only SPEAD refused an option of VDIF's, and only that one.

**Fix.** Every format refuses the others' options. VDIF had likewise ignored `--polarisation`. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_an_option_that_cannot_be_honoured_is_refused_by_name`.

**Found by** a trial.
