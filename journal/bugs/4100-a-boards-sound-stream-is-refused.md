# 4100: A board's sound stream was refused for good

**Symptom.** A board of 4 or 6 threads lost the last packets of one second. That second and all later ones were `malformed`.

**Cause.** The proof of the rate had the patience of one thread's frames, and counted those of all.

**Fix.** Each thread has its own proof. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/unit/boards_test.cpp`, `ASecondThatHasLostItsEndCostsNothingElse`.

**Found by** a trial.
