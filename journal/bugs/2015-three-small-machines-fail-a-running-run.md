# 2015: A run fails when its machine dies, if the next three are short of memory

**Open.** A stage that takes 3 GiB is running, and its machine dies. Three others allow a process 2 GiB, and two are idle and sound. The run fails. So does one that is stopped and resumed there.

**Promise.** B12: killing a machine costs only time. A short machine's nodes go to the others.

**Cause.** The fix of 1906 covers only a run's first generations. Later `lacked_on_` gives up after three machines, even if the node could not be made there at all, and has run elsewhere.

**Test.** `tests/system/failover/run_outlasts_a_machine_beside_three_small_ones.py`.

**Found by** a tester of the fixes.
