# 4405: Old runs made `submit --from now` fail

**Kind.** Wrong refusal, found by a trial.

**How it showed.** With 450 runs that were done, it took over a minute, and its first round had been trimmed.

**Cause.** To find its predecessor it asked after every run, and each that has ended must be opened.

**Fix.** It asks only after those that were submitted since its host first was.

**What is left.** Hundreds of runs that are younger than the host still cost about 0.2 s each. `--after` avoids that. To end it, the index of runs would have to name each guest's host, which changes a stored record.

**Test.** None in the repository, since it takes hundreds of runs against the clock.
