# 1478: A paused head's samples are lost if the next head pauses too

**How it showed.** A feed on five machines has no standby. Two heads in turn pause, and both are back within 5 s of a `--hold` of 60. About 0.8 s that the first receiver held is flagged. On four machines, with the second killed, 4 s were.

**Promise.** No failure in the cluster that is over within `--hold` costs a sample (docs/digitisers.md). A paused head's source is kept, and the head goes back to it (docs/sources.md).

**Cause.** By the code, `steer_standbys` has one reserve for a feed, and gives that place to the second head since the first is down.

**Fix.** The plan has a set of former sources for each feed. Every head or standby that is taken for dead joins it, and stays until a head gets samples. So does a head that gives way to one of them, since it may be alone in having the later samples.
A receiver waits for all that are down, and the head goes to whichever has the earliest rounds.

**Cost.** The plan has one more field, at its end. Earlier plans are read with it empty.

**Test.** `tests/system/sources/paused_head_keeps_its_samples_if_the_next_pauses_too.py`

**Found by** a tester of the fixes to the inputs.
