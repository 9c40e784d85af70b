# 530: a run that was called stopped went on when its folder was next started

**How it showed.** `run --retain 10` was interrupted at once. `runs` said `stopped`, and `stop` exited 0. The next `audit` started the cluster, and the run went on and trimmed.

**Cause.** `run` writes a resumption to etcd before any agent is up. Commands on a stopped folder read only the machines' plans.

**Fix.** `run` first leaves a note beside them, and that version of the plan then counts as under way (`note_resumption`). `stop` writes its order to etcd before it starts the agents, so the run does not go on for a moment either.

**Test.** `tests/system/cli/stop_on_a_folder_lasts.py`.

**Cost.** If `run` dies between the note and the write, the run is called running until it is stopped or resumed.

**Found by** an independent tester of the operator's tools.
