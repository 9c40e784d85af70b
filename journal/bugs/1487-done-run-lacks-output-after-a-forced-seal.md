# 1487: After a forced seal a run stays done with its output short, and a read never ends

**Open.** A run of 2,000 rounds finishes, and its three machines go off before etcd has their counts. The feed is sealed with `--accept-loss` at 1,000, and is sent the rest again.
With all machines back the run is done with 1,032 rounds saved, and no problem says so. A plain `read` prints those, and waits for good. Submitting the run again mends it.

**Promise.** A run is done when every output has saved its rounds, and every command ends once faults have.

**Cause,** by the code. The seal cuts the output back, but leaves the state `done`, so nothing computes the rest. `ReadClient::learn_end` takes a done run's output to reach `--rounds`.

**Test.** `tests/system/recovery/done_run_has_all_its_output_after_a_forced_seal.py`.

**Found by** a tester of the core's fixes.
