# 1487: After a forced seal a run stays done with its output short, and a read never ends

A run of 2,000 rounds finishes, and its three machines go off before etcd has their counts. The feed is sealed with `--accept-loss` at 1,000, and is sent the rest again.
With all machines back the run is done with 1,032 rounds saved, and no problem says so. A plain `read` prints those, and waits for good. Submitting the run again mends it.

**Promise.** A run is done when every output has saved its rounds, and every command ends once faults have.

**Cause,** by the code. The seal cuts the output back, but leaves the state `done`, so nothing computes the rest. `ReadClient::learn_end` takes a done run's output to reach `--rounds`.

**Fix.** A run is done only while every output has its rounds. If one has been sealed short of `--rounds`, and has nothing left to catch up with, the run is running again (`is_no_longer_done`). It waits for the input, as any run does.

**Not chosen.** To call it stopped would be true as well, but the rest would then take another `submit`.

**Cost.** The run's sources start again with it, and it must be stopped before it can be deleted.

**Test.** `tests/system/recovery/done_run_has_all_its_output_after_a_forced_seal.py`.

**Found by** a tester of the core's fixes.
