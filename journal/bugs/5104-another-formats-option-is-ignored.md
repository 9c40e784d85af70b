# 5104: Another format's option was ignored, and Y was logged with X's samples

**Symptom.** `receive --polarisation 1` of VDIF, or `--thread 1` of SPEAD, logged the first polarisation, with exit code 0.

**Cause and fix.** Those of [4607](4607-a-plugins-sideband-is-ignored.md).

**Test.** `radio/tests/system/packets/boards_test.py`, `test_an_option_that_cannot_be_honoured_is_refused_by_name`.

**Found by** a trial.
