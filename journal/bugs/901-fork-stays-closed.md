# 901: A fork's feed stayed closed for ever, though every disk was there

Status said that its disks were old, `read` of the fork did not end, and the fork never went.

**Cause.** An epoch of an output was in both histories, and had gone on in the other, from input that the fork lacked. Its files were counted as rounds that the fork had saved, and as evidence of how far its own feed had been acknowledged.

**Fix.** In a fork, or a run that has overruled one, an epoch that has been left counts only up to its end (`own_end` in `coordinator/logs/catch_up`).

**Test.** `tests/system/recovery/fork_is_read_to_its_own_end.py`.

**Found by** the promise check (`etcd-loss`, seed 922941).
