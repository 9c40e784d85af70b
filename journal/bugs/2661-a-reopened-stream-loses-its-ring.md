# 2661: A stream that was opened again while it was being removed lost its ring

**Promise.** A sample is deleted only when no bookmark has it.

**Cause.** The removal deleted the folder in memory once the disk's had gone, whatever had happened meanwhile. By then a new receiver could be writing there.

**Fix.** Any change to the stream calls the removal off. On the disk it deletes only what it had listed before that.

**Rejected.** To start no receiver until the removal has ended: a slow disk would then cost sky.

**Tests.** `OneThatIsOpenedAgainWhileItIsBeingRemovedKeepsItsNewSamples`, in `tests/unit/linux/streams_test.cpp`.

**Found by** reading the code.
