# 4621: An inherited delay flagged the antenna for the whole run

**Kind.** Wrong answer, found by a trial.

**How it showed.** The next graph had a smaller `--spare-delay`.

**Cause.** Only `operate` checked a delay against the ring.

**Fix.** A guest and a replay make that check, for the delay in force and any later ones. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
