# 2015: A run fails when its machine dies, if the next three are short of memory

**How it showed.** A stage that takes 3 GiB is running, and its machine dies. Three others allow a process 2 GiB, and two are idle and sound. The run fails. So does one that is stopped and resumed there.

**Promise.** B12: killing a machine costs only time. A short machine's nodes go to the others.

**Cause.** The fix of 1906 covers only a run's first generations. Later `lacked_on_` gives up after three machines, even if the node could not be made there at all, and has run elsewhere.

**Fix.** The rule of 1906 holds in every generation: what a node lacks in the round that it starts from fails the run only once every machine has lacked it. From the third such machine on, each is left at its first try.

**Not done.** A node that gets under way, and then lacks memory in one and the same round on three machines, is still taken for a faulty stage.

**Cost.** A node that fits on none of the machines that are left fails its run later, by about a second for each.

**Test.** `tests/system/failover/run_outlasts_a_machine_beside_three_small_ones.py`.

**Found by** a tester of the fixes.
