# 161: a folder of the last version was taken for empty

**How it showed.** `recover` exited 0 without the run, `runs --dir` listed nothing, and the plans were called damaged.

**Cause.** Encodings had changed, and no version had been raised. Nothing that reads a stopped folder looked at its label.

**Fix.** The wire is at 8, the cluster's record at 6 and the folder at 4. Every command that is given `--dir`, and every agent, reads the labels before it
changes anything (`linux/disk/stored_plans`). Where the label is missing, the plans' own version decides.

**Test.** `tests/system/cli/folder_of_an_older_version_is_not_taken_for_empty.py`; `tests/system/cli/formats_test.py` tries each command, and compares the folder afterwards.

**Cost.** Folders and etcds from before c29404f are refused, not converted: [export and import](../../docs/deploy.md#upgrading) their runs. Those of c29404f are read ([525](525-upgrade-leaves-data-behind.md)). Archives are as they were.

**Found by** the review that listed the known bugs at c29404f.
