# 4708: `read --kept` printed flags for a machine that was down, and exited 0

**Seen.** The machine with the kept samples was rebooting. The manual's pipe logged flags in their place, and `delete` then had them removed.

**Cause.** Nothing remembered who had samples, so every machine that was down got a warning, and none an error.

**Fix.** The plan remembers. `read` stops with exit 1 before the first flag that such a machine could fill. See [When samples may go](../observatory/when-samples-may-go.md).

**Test.** `SamplesLeftAtAStop`, in `tests/sim/failover/receivers_test.cpp`, and `tests/system/sources/kept_samples_are_read_into_a_new_run.py`.

**Found by** a trial.
