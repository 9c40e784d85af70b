# 235, 100: the status of a stopped folder was old, and falsely clean

`status --dir` gave the status that `run` had saved when it last ended. It showed a resumed run as done, left out a later pin, and had no problem with every copy gone.

The saved status now gives only counts, such as `restarts` and `peak`. The state, the pins and the logs' ends come from the folders, and so do the problems:
too few copies of a log, of the graph and plan, or of a checkpoint that stands in for trimmed input; an end in doubt; forks; and any of that in another run of the folder. A machine is shown as up only if it was when the run ended, and its folder is still there.

Tests: `tests/system/status/stopped_folder_names_missing_copies.py` and `tests/system/status/stopped_folder_shows_its_last_status.py`.
Cost: it lists the files of every run in the folder ([and reads a little of each](542-stopped-status-goes-by-sizes.md)), and reads the checkpoints of those that were trimmed.

**Found by** the review that listed the known bugs at c29404f.
