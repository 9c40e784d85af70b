# 1423: a guest whose `--from` lies ahead raises the critical TidelockStalled

**Open.** The second correlator of a night is submitted in advance, as docs/guests.md shows. Status lists no problem, but Prometheus fires the alert after a minute.

**Promise.** An alert fires only when something needs an operator (docs/alerts.md).

**Cause.** `tidelock_running` is 1 for it while `tidelock_rounds_total` stands, and the rule does not ask whether any round is due.

**Test.** `tests/system/status/guest_that_is_not_due_raises_no_alert.py`

**Found by** a tester of the clients and connectors.
