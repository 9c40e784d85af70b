# 940: A run whose large output was trimmed past its last checkpoint could not be exported

It had ended on disks with no room for its next checkpoint.

**Cause.** [747](747-output-takes-the-checkpoints-room.md) trims such an output without waiting for a checkpoint, and an archive needed every log from one checkpoint on.

**Fix.** If a run has ended and has no such checkpoint, the archive starts at its last, with the input from there on and what is left of the output. Its span begins where every output has hashes, and an audit claims no earlier round.

**Cost.** Earlier releases cannot audit such an archive. An import of it also has the output from the checkpoint up to the span, which there is nothing to compare with.

**Test.** `tests/system/archives/large_output_trimmed_past_its_checkpoint_is_exported.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 817.
