# 130: A log stalled if etcd died during a drain

The drained machine was only a log's third member, and nothing had failed. Yet nothing was saved until etcd was back.

**Cause.** The tail was closed by one write to etcd and reopened by a second.

**Fix.** A drained member is replaced by [a successor](../recovery/sealing-without-a-pause.md), so the head never stops.
Moving the head itself still takes a seal, since two processes must never both take appends.

**Test.** `tests/system/logs/log_goes_on_when_etcd_dies_in_a_drain.py`.

**Cost.** Rounds are written twice between the two writes.

**Found by** the review that listed the known bugs at c29404f.
