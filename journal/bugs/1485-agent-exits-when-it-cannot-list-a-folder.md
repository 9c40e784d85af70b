# 1485: An agent that is short of descriptors exits when it lists a folder

**Open.** An agent has no free descriptor for some seconds, while a run is submitted, audited or deleted. It exits 1 with "cannot list .../runs/...: Too many open files".

**Promise.** A machine that runs short of descriptors is named and waited for, and no agent dies by itself.

**Cause.** `FileDisk::list` throws, and nothing catches that. The fixes of 1401 and 1402 cover only snapshots and reads.

**Test.** `tests/system/disks/agent_outlives_a_folder_that_it_cannot_list.py`.

**Found by** a tester of the core's fixes.
