# 126: A deleted file of a log left status clean

A file was deleted under its agent, and nobody noticed until the scrub came to it: a day for each 0.9 TB.

**Cause.** A replica listed its folder only when the run was opened.

**Fix.** Each second an agent looks at the sizes of up to 4,096 files of each open run (`log/file_watch.hpp`), and forgets the rounds of any that is missing or short.
A write makes a deleted file again at its full size, so it also reads a few bytes of each file that has been written to.
It goes on watching a run that has been closed, and has it opened again if a file goes (`agent/folder/closed_runs.hpp`).

**Tests.** `tests/system/status/deleted_log_file_is_a_problem.py`, and `tests/sim/logs/vanished_files_test.cpp`.

**Cost.** Those calls, off the agent's loop, and the names of closed runs' files in memory.

**Found by** the review that listed the known bugs at c29404f.
