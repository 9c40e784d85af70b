# 4620: A solution was counted in another run's channels

**Kind.** Wrong answer, found by a trial.

**How it showed.** Channel 6 of a recorrelation with 8 was taken for channel 6 of the night's 32.

**Cause.** A design read from a run kept the first night's grid for every file.

**Fix.** A file counts the channels of the run that is named, or for a recording the new run's, and `orders` prints in those. `recorrelate` converts the older gains. It refuses if it is also to change the channels again, and so does `replay --orders`. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
