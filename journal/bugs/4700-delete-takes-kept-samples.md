# 4700: `delete` took the only copy of kept samples

**Seen.** A lone receiver's machine was cut off, and kept the samples of rounds that were flagged. `export` and `delete` both exited 0, and said nothing of them.

**Cause.** Both looked only at logs and pins.

**Fix.** `delete` refuses until `--give-up-samples`, and `export` names them. See [When samples may go](../observatory/when-samples-may-go.md).

**Test.** `SamplesLeftAtAStop`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
