# 4110: An absent machine's receiver took a sound antenna's port

**Found** by a trial. One machine was off at the submission. Its receiver was started on another, bound the port first, and that machine's own antenna was lost.

**Cause.** A stream to one address was tried on any machine.

**Fix.** [A stream has a home](../observatory/a-stream-has-a-home.md).

**Test.** `Unicast.SoIsOneWhoseMachineIsOffAtTheStart`, in `tests/sim/failover/receivers_test.cpp`.
