# 5507: A dead lower thread cost a board its upper ones

**Symptom.** Under `--sideband lower`, a receiver that started while the board's only lower thread was dead refused all the others.

**Cause.** The fix of [4610](4610-both-sidebands-are-turned-over.md) refused the option if all the threads that had been heard said upper.

**Fix.** It is refused only once all of the board's threads have said so. Until then each goes by its header, so a board whose headers are all wrong, and which has a dead thread too, is not turned over.

**Test.** `radio/tests/unit/boards_test.cpp`, `TheUpperSidebandsAreTakenThoughTheLowerIsDead`.

**Found by** a review of that fix.
