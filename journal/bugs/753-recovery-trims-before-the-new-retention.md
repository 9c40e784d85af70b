# 753: `run` without `--retain` trimmed once more, if its folder had lost etcd

**How it showed.** A killed `run --retain` was resumed without that option, to keep what was left. Some 2,000 rounds went first.

**Cause.** The recovery let the run go on under its old retention before the new order had arrived.

**Fix.** As in [746](746-pin-trims-its-span.md), nothing is trimmed until the order has been taken.

**Test.** `tests/system/cli/resumption_without_retain_trims_no_more.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
