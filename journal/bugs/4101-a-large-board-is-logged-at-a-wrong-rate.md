# 4101: A large board was logged at a wrong rate

**Symptom.** 16 threads at four fifths of the graph's rate were all logged, each second squeezed into 0.8 s.

**Cause.** As in [4100](4100-a-boards-sound-stream-is-refused.md). A second was overdue before its end was seen, and was then taken as proven.

**Fix.** Each thread has its own proof. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/unit/boards_test.cpp`, `NoneOfAnotherRateIsTakenHoweverManyTheyAre` and the next.

**Found by** a trial.
