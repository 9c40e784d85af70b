# 1428: while etcd is down, an antenna that returns in time loses samples to flags

**Symptom.** With the default settings and standbys, an antenna is silent for 14 s while etcd is paused. The attendant says that it has been silent for 15 s, and flags 1.7 s of samples that both its receivers hold.

**Promise.** Only an antenna that has been silent for `--flag-silent` is flagged, and the flags stop when it sends again (docs/correlator.md).

**Cause.** While etcd does not answer, `Forwarder::awaits_standby` holds an outage and all that follows it back for half of `--hold`. The attendant sees only the log, and counts that time as silence too. [1426](1426-patience-outlasts-the-trail.md) is alike: a receiver that gets packets, but holds them back, tells the attendant nothing.

**Fix.** The claim of 1426, which a receiver makes during this wait too. It costs nothing more.

**Test.** `radio/tests/system/attendant/antenna_that_returns_without_etcd_loses_nothing.py`

**Found by** a tester of the clients and connectors.
