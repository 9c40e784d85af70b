# 4707: A passing error ended the receivers' service

**Seen.** The folder above an agent's could not be searched for half a second. The service closed its receivers, deleted their rings and exited.

**Cause.** Any error of `statx` was taken for a folder that had gone.

**Fix.** Only `ENOENT`, `ENOTDIR` or another folder in its place is. The same test guards the freeing of other machines' memory.

**Test.** `AFolderThatCannotBeLookedAtForAMomentHasNotGone`, in `tests/unit/linux/streams_test.cpp`.

**Found by** a trial.
