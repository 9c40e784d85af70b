# 4202: The export of a recording left a short feed out

**Kind.** An archive lacked acknowledged input, with exit 0. Found by a trial.

**Cause.** As in [4200](4200-export-of-outputs-leaves-most-out.md): the most trimmed feed decided for all.

**Fix.** See [the rule](../archives/each-log-has-its-own-range.md). `import` now also ends a feed where it did end, even before the others begin.

**Test.** The case `short` of `tests/system/archives/export_follows_a_run.py`.
