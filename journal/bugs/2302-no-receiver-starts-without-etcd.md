# 2302: No receiver starts without etcd

**How it showed.** After a power cut that takes etcd, the sky is lost until `recover`.

**Cause.** An agent starts sources only under a plan that is in force.

**Attempt.** Commit a5b04e0d ran live receivers from the plans in the machine's folder, and passed the test that it added.
With it, `--operators` seed 441 broke `finishes`: an order to an ended run was taken again every 3 s, and never answered. The commit was undone, with its tests.

**That hang** was older than the attempt: see [2305](2305-status-waits-for-an-epoch-that-never-comes.md).

**Fix.** A receiver is started from a job in the machine's folder by `tidelock receivers`, which knows of no plan and no etcd.

**Test.** `tests/system/sources/receiver_starts_without_etcd.py`

**Found by** a developer of the spool.
