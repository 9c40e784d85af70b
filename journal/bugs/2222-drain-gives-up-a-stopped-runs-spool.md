# 2222: A drain gives up the spool of a stopped run

**How it showed.** A head spools while its feed waits, and the run is stopped. `drain` of that machine exits 0, and says that it can be switched off. The machine stays on, and the run is resumed. All of the wait is flagged.

**Promise.** S8: `drain` returns only when nothing depends on the machine. docs/sources.md: the spool stays until the run is resumed or deleted.

**Cause.** A stopped run has no receiver to report its spool, so nothing in `coordinator/runs/needs` relies on the machine, and it is released. `Receivers::may_lead` then bars it from the head, even though its receiver starts on the spool.

**Fix.** [The list of receivers](../observatory/the-list-of-receivers.md) has every machine that reports unlogged samples, whatever the run's state, and `drain` waits for those.

**Test.** `tests/system/sources/drain_keeps_the_spool_of_a_stopped_run.py`

**Found by** a tester of the clients and connectors.
