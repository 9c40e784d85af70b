# 4704: `export --follow` shipped a span that had failed its check

**Kind.** Wrong answer: given again, it handed the span over, and exited 0. Found by a trial.

**Cause.** The export discarded its notes before it reported the difference, so the folder looked finished.

**Fix.** A follower's export keeps its notes until the check has passed, so it is checked again.

**Test.** The case `differs` of `tests/system/archives/export_given_again_loses_nothing.py`.
