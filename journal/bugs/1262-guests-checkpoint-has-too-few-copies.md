# 1262: A guest's checkpoint survived fewer losses than its input

On six machines, three disks were replaced. The host went on, and its guest failed for good, blaming the host's retention.

**Cause.** A checkpoint that stands in for trimmed input gets `n` − `k` + 1 copies. `trims_input` left borrowed feeds out, which is right only for a re-run, whose input is held for it.

**Fix.** A guest's input counts as trimmed from the start. Waiting for the first trim would not do, since the host may be given `--retain` while the guest is stopped and closed.

**Cost.** A guest's checkpoints and records are on three disks, or four among five machines or more. They were on two or three.

**Test.** `Histories.AGuestsCheckpointOutlastsAsManyLossesAsItsHostsInput`, which fails without the fix.

**Found by** a tester of guests.
