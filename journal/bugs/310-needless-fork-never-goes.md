# 310: A fork with no input of its own never went

It had been kept for output that it had saved. The run soon had that too, but status said for good that the disks disagreed.

**Cause.** A fork went only while the run still kept all of its input, also what they had in common. With `--retain` that was a race.

**Fix.** Only input that may be the fork's own has to be there, and is compared.

**Test.** `ATrimmedRun.NeedsNoForkThatHasOnlyItsOwnOldInput`.

**Found by** the promise check, `etcd-loss`, seed 631097.
