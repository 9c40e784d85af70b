# 4206: A second `export --follow` let the first one's pin go

**Kind.** Rounds that were said to be held were trimmed. Found by a trial.

**Cause.** It adopted any pin of its folder whatever span it had been given, found nothing to do, and removed them all.

**Fix.** The folder is locked, another span is refused, and only rounds that have been dealt with are let go. See [the rule](../archives/each-log-has-its-own-range.md).

**Test.** The case `others` of `tests/system/archives/export_given_again_loses_nothing.py`.
