# 4200: `export --only-outputs` left most of a guest's outputs out

**Kind.** An archive lacked saved rounds, with exit 0. Found by a trial.

**Cause.** Every log began where the export's pin did, and that was where the most trimmed log did. The host's feeds counted.

**Fix.** A pin may name the one log that must have its span, and outputs need nothing of the host. See [the rule](../archives/each-log-has-its-own-range.md).

**Test.** The case `trimmed` of `tests/system/archives/export_follows_a_run.py`.
