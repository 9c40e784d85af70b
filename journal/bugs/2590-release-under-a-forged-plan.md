# 2590: An order to release a copy, under a forged plan, stopped the agent

**Symptom.** `tamper_fuzz` failed in 1 of 32 runs, at the assertion in `HeldLog::release`.

**Cause.** It asserted that the segment has two holders, and that its epoch is older than the tail's. The coordinator checks both
before it writes a plan (`cluster/invariants`). But an agent has its plan from the wire, and checks only that it names machines
that exist. So one changed field, and then an ordinary order to release a spare copy, stopped the agent.

The fuzzer's input was not kept. The cause was read from the code, and the test below reaches the same assertion by either field.

**Fix.** Under such a layout the agent keeps the copy. The coordinator repeats the order for as long as the copy is reported, so
it goes once a sound plan has come.

**Test.** `ACopyIsReleasedOnlyUnderALayoutThatACoordinatorCouldHaveWritten`, in `tests/unit/log/service_test.cpp`.

**Found by** `tamper_fuzz`.
