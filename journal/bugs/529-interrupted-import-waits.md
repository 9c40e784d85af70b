# 529: an import that was interrupted as its new folder started waited for ever

**How it showed.** The same command, with `--machines 3`, never ended and said nothing.

**Cause.** A folder that was not empty got as many agents as it had folders for, or two, while the run waited for three.

**Fix.** A folder in which no agent has started counts as new, and any folder gets at least the agents that the run waits for (`AnyCluster`).

**Test.** `tests/system/archives/interrupted_import_into_a_new_folder_goes_on.py`.

**Found by** an independent tester of the operator's tools.
