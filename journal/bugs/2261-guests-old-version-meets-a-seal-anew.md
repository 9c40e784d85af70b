# 2261: A guest fails for good if disks return just after a forced seal

**Found by** the test of [1486](1486-returning-disks-fail-a-guest.md), which failed now and then. It never did in 270 runs on a busy disk, and twice in about 210 on tmpfs.

**How it showed.** A feed is sealed with `--accept-loss`, and is sent the same frames again. Its machines return at once. The guest fails with "since a recovery, run g may have other input", and cannot be resumed.

**Cause.** If the guest has saved nothing since the seal, its version from the returning disks makes no fork, but takes its place. That version does not know of the seal, so the guest was judged again, as if the seal were new.
What it had read was then taken from its nodes' last reports, which told of the frames that were sent again. Or it was taken from its old output, while the host's fork was still being compared.
With the guest's last node frozen after the seal, 8 runs of 40 failed, all in the first way.

**Fix.** A guest that is fenced is not judged at a seal while plans are being taken in, or a fork of its host is being compared. Its nodes are halted, the seal is still noted against its checkpoints, and its outputs are judged afterwards ([1943](1943-restarted-guest-misses-a-short-seal.md)).
None of 120 such runs failed.

Our first guess was the comparison alone. But the guest's version may be taken in before the host's, when there is no fork yet.

**Cost.** If the bytes differ, the guest fails only once they have been compared. It computes nothing meanwhile.

**Test.** `AGuestsOldVersionReturns.*`.
