# 1423: a guest whose `--from` lies ahead raises the critical TidelockStalled

**How it showed.** The second correlator of a night is submitted in advance, as docs/guests.md shows. Status lists no problem, but Prometheus fires the alert after a minute.

**Promise.** An alert fires only when something needs an operator (docs/alerts.md).

**Cause.** `tidelock_running` is 1 for it while `tidelock_rounds_total` stands, and the rule does not ask whether any round is due.

**Fix.** The gauge `tidelock_waiting` is 1 for a guest whose first round is neither logged by its host nor due, and the rule leaves those out. So a guest that is stuck at its first round still raises the alert.

**Cost.** Prometheus needs the new `deploy/alerts.yml`.

**Test.** `tests/system/status/guest_that_is_not_due_raises_no_alert.py`

**Found by** a tester of the clients and connectors.
