# 4709: A local user could keep the agent down

**Seen.** Another user made a folder in /dev/shm with the name of a machine's. The agent and the service exited 2, which their units do not restart.

**Cause.** The name followed from the machine's folder alone, and so was the same after a boot.

**Fix.** A machine's memory is the user's own folder whose name begins so. If the plain name is taken, it gets a random ending.

**Test.** `MemoryWhoseNameIsTakenGetsAnotherThatAllItsUsersFind`, in `tests/unit/linux/streams_test.cpp`.

**Found by** a trial.
