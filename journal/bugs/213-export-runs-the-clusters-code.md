# 213: `export` ran the cluster's plugins beside the signing key

**How it showed.** A plugin of the latest run copied `signing.pem` when somebody exported that run with the read-only key.

**Cause.** A small export is run again in the command's own process, with whatever code the cluster says that the run had.

**Fix.** It is run again only if all its stages are this program's own, or if the user says `--trust-code`. That is decided again just before the run, so neither
the notes of an unfinished export nor the cluster's plan can change it.

**Test.** `tests/system/security/export_keeps_the_signing_key_from_the_cluster.py`. The tests in `tests/system/archives/archive_test.py` that need a plugin to be run again now say `--trust-code`.

**Cost.** By default such an export is like a `--quick` one: it has the run's own checkpoints and fingerprints, and only `audit` shows that it can be repeated.

**Found by** the review that listed the known bugs at c29404f.
