# 746: `pin` on a stopped folder trimmed the rounds that it was to keep

**How it showed.** A `run --retain` had been killed. `pin --dir` started its cluster, the run raced to catch up with its schedule, and the span was gone before the pin was asked for. So too with `audit`, and a `delete` that was refused.

**Cause.** A cluster that is started for a command went on with its runs like any other.

**Fix.** Its agents trim nothing while a mark lies in the folder (`--hold-trims-while`). An audit, a replay or an import may take long, so those remove it once they hold their rounds.

**Test.** `tests/system/archives/pin_on_a_folder_keeps_its_span.py`, which was seen to fail without the fix.

**Cost.** Meanwhile such a run takes more room than `--retain` says.

**Found by** an independent tester of the operator's tools.
