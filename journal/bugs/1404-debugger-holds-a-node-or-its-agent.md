# 1404: A debugger on a node stops the run, or hangs the agent

**How it showed.** `gdb -p` is attached to a node, and left at its prompt. If the node was between rounds it is never replaced: the run stands, and `problems` is empty. If it was stuck in a round, which is when one attaches, the agent hangs after 6 s, and the whole machine is down while the debugger stays.

**Promise.** A process that hangs, or is stopped by a signal, is restarted. A failure stays where it struck.

**Cause.** A traced process's stop is told only to its tracer, so `Process::frozen` does not see it. Its death is too, so `Process::reap` blocks the agent's loop in `waitpid`. By the code, a node that the kernel cannot kill at once, as in a hung mount, would do the same.

**Fix.** `Process` reads the state and the tracer from `/proc`. A traced process is killed and not waited for; a timer collects it once its tracer lets go.

A traced stop counts as frozen if the process has not run since the last look. Without that condition, a node under `strace` could be replaced though it was getting on.
The tests that used a debugger's stop to freeze a node unnoticed now send it into a loop round `pause`, and detach.

**Cost.** A small read of `/proc` for each node, each second. A node cannot be kept at a breakpoint for over six seconds. A process that the kernel cannot kill, and nobody traces, is still waited for; that was not reproduced.

**Test.** `tests/system/failover/node_held_by_a_debugger_is_replaced.py`, and `node_held_between_rounds_is_replaced.py` beside it.

**Found by** a tester of the core.
