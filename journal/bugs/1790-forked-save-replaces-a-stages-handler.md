# 1790: A forked save replaced a stage's handler of SIGCHLD

**How it showed.** A stage with over 2 MiB of state counts its own children's ends in a handler. From its first checkpoint on it hears of none, and its output differs from the reference's.

**Cause.** A large state is saved by a forked copy, and the node installed its own handler to hear how that ends.

**Fix.** A stage that handles, ignores or blocks the signal gets no copy, like one that has threads.

**Cost.** Such a stage's rounds pause while it is saved.

**Test.** `LargeState.test_a_stage_keeps_its_own_handler_of_sigchld`, beside the tests of bug 1231.

**Found by** a reader of the fix of bug 1231.
