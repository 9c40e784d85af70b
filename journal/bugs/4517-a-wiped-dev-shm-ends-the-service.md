# 4517: A wiped /dev/shm ended the receivers

**Seen.** The files in /dev/shm were deleted, as systemd does when a login user logs out. Up to 0.6 s of each antenna was flagged.

**Cause.** The service shut down, though every ring was still mapped and every receiver heard.

**Fix.** The service makes the folder again from the disk. Each receiver then copies its ring into a new one there, and never lets go of its port.

**Rejected.** Starting a successor first: two receivers cannot share a unicast port.

**Left.** If the service looks in the very moment of the deletion, and finds its folder without the job, it restarts that receiver as before.

**Test.** `ARingThatIsDeletedGoesOnWithAllItsSamples`, in `tests/unit/linux/streams_test.cpp`. The service's own part has no test in the repository.

**Found by** a trial.
