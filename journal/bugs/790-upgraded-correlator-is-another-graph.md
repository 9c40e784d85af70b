# 790: after an upgrade a correlator's own graph was called another

**How it showed.** `run` of the very file that had begun the run exited with 2: "there is already a run named sky, of another graph".

**Cause.** A graph's meaning covers every parameter, fallbacks too, and two built-in stages had gained one.

**Fix.** A submission that is refused is compared with the run's own graph. If it differs only in fallbacks that the run never had, or has the same text, it takes the run's meaning (`ClientSession::resumes_across_releases`).

**Test.** The case `correlator` of `tests/system/cli/runs_resume_after_an_upgrade.py`, which was seen to fail with only 525's fix.

**Found by** its author, while fixing [525](525-upgrade-leaves-data-behind.md).
