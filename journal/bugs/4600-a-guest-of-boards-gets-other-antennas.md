# 4600: A guest of some boards got other antennas' samples

**Kind.** Wrong answer, found by a trial.

**How it showed.** A guest of a4 to a7 called its feeds board0 and board1, and so correlated a0 to a3 under its own names.

**Cause.** Boards are named by their place in the layout, and only their shapes were compared.

**Fix.** A guest or a replay is refused if one of its boards has other inputs than the host's of that name. See [the rule](../observatory/between-runs-by-name.md).

**Cost.** A guest of the later boards must list the earlier ones too.

**Test.** `next_run_test.cpp`.
