# 2905: `export --follow` with a later end kept its short pin

**Kind.** Loss. It was in no release.

**Cause.** Given again, it went on under the pin that it found, which ended at the earlier `--to`. Until one more span had been handed over, the later rounds could be trimmed.

**Fix.** It pins the rest before it says that it goes on.

**Test.** `export_given_again_loses_nothing.py`.
