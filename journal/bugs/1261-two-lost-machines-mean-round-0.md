# 1261: Two lost machines took every node back to round 0

On six machines, in a run with no `--retain`, a node's machine died together with its keeper.

**Cause.** Without a retention a checkpoint was on two disks, and always the same two, though among five machines any two may be lost.

**Fix.** Among five or more, every observation's checkpoint is on three disks, and so survives what its input is acknowledged for.

**What failed.** A first version gave records a third copy too, which no rewind uses. Two tests of failovers then failed, one since machines dialled new peers while nothing had failed.

**Cost.** Half as many writes again for checkpoints in such runs.

**Test.** `OfSix/AnyPartner.MayBeLostWithANodesMachineAndLeaveACheckpoint`, which fails for one partner without the fix.

**Found by** a tester of failovers.
