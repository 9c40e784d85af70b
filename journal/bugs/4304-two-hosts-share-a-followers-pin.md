# 4304: Two hosts that exported to one path shared a pin

**Kind.** Rounds were trimmed before one host had them, and it ended with exit 0. Found by a trial.

**Cause.** The pin's name was a checksum of the folder's path.

**Fix.** The name is random, and noted in the folder. See [the rule](../archives/each-log-has-its-own-range.md).

**Test.** The case `others` of `tests/system/archives/export_given_again_loses_nothing.py`.
