# 1208: A receiver with a short hold dropped samples while it waited for its standby

**Found by** a review of the clients.

**Symptom.** With `--hold 1`, a digitiser that lost one packet in fifty had many more flagged, on a sound cluster.

**Cause.** A receiver that loses packets stops for 1.5 s at each gap, so that the head goes to the standby. It did so even if the standby lacked the packet too, and its backlog filled meanwhile. So it did at every outage.

**Fix.** Samples that gather behind such a wait do not count against the hold. A receiver does not stop at a gap that the standby shares, nor at one that is filled once half its hold is used.

To end every wait at half the hold was rejected: after a slow spell of the cluster, that would flag an outage at once, though the standby has it.

**Cost.** Memory for the samples of the wait: at most `--hold` and 3 s more.

**Test.** `tests/system/sources/wait_for_the_standby_uses_up_no_hold.py`.
