# 1485: An agent that is short of descriptors exits when it lists a folder

**How it showed.** An agent has no free descriptor for some seconds, while a run is submitted, audited or deleted. It exits 1 with "cannot list .../runs/...: Too many open files".

**Promise.** A machine that runs short of descriptors is named and waited for, and no agent dies by itself.

**Cause.** `FileDisk::list` throws, and nothing catches that. The fixes of 1401 and 1402 cover only snapshots and reads.

**Fix.** The limit is on a table of descriptors, so the folder is listed by a thread that has an empty one (`linux/disk/listing`). Its files are then synced with their file system, which opens nothing.
The same mistake made a list of folders seem empty, and gave up the removal of a deleted run's folder. That is now tried again.

**Not chosen.** A spare descriptor helps no process whose limit has been lowered, and another thread may take it. Waiting would stop the very loop that has to close one. Failing the call would leave a run half taken up.

**Cost.** None as a rule. While the whole system is out of files, an agent that must list a folder waits, and is taken for down.

**Test.** `tests/system/disks/agent_outlives_a_folder_that_it_cannot_list.py`.

**Found by** a tester of the core's fixes.
