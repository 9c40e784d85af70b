# 4612: A receiver ended a `LocalCluster`

**Symptom.** A graph with a receiver ended the whole cluster within a second.

**Cause.** The receivers' service was started from the running program, which was Python.

**Fix.** It is started from the agents' program.

**Test.** `tests/system/cli/python_package_test.py`, `test_a_local_cluster_keeps_a_receiver`.

**Found by** a trial.
