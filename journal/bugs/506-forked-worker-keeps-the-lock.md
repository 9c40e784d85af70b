# 506: a forked Python worker kept a closed cluster's folder locked

Reading the folder never returned, and it could not be started again.

**Cause.** A child that is forked and runs no other program shares its parent's lock.

**Fix.** The lock has a descriptor of its own, which a forked child gives up at once.

**Test.** `tests/system/cli/closed_cluster_is_unlocked_despite_a_forked_worker.py`.

**Found by** an independent tester of the Python package.
