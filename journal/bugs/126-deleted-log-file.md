# 126: A deleted file of a log left status clean

A file was deleted under its agent, and nobody noticed until the scrub came to it: a day for each 0.9 TB.

**Cause.** A replica listed its folder only when the run was opened.

**Fix.** Each second an agent looks at the sizes of up to 4,096 files of each open run (`log/file_watch.hpp`), and forgets the rounds of any that is missing or short.
A write makes a deleted file again at its full size, so it also reads a few bytes of each file that has been written to.
It goes on watching a run that has been closed, and has it opened again if a file goes (`agent/folder/closed_runs.hpp`).

**A race in that.** Rounds that went into the deleted file between its listing and its measuring were not forgotten. The repair then gave the file its size again, and mended the round that was to be sampled.
That fits a night of the promise check (pair, 18279, at 56e4e6e9), in which 473 rounds had one copy for 10 s under a clean status. Now the whole file is doubted, and its next write is the one sampled; `replica_test.cpp` has the case.

**Tests.** `tests/system/status/deleted_log_file_is_a_problem.py`, and `tests/sim/logs/vanished_files_test.cpp`.

**Cost.** Those calls, off the agent's loop, and the names of closed runs' files in memory.

**Found by** the review that listed the known bugs at c29404f.
