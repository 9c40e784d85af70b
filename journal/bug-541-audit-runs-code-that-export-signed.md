# 541: an audit of one's own export runs the cluster's code beside the signing key

**Open.** A cluster that has been broken into gives a run a plugin, and the user who exports that run then audits the archive, or loads its graph. Audit such an archive as another user, with `--trust` and the public key.

**Cause.** Since [213](bug-213-export-runs-the-clusters-code.md) `export` does not load that code. But it signs it, and a user trusts their own key.

**What was weighed.** No fix was built. An audit has to run the archive's plugins, and is promised to with no option, so it cannot refuse all that came from a cluster.
A list of the plugins that this user has submitted would refuse every honest run that somebody else submitted. To hide the key's folder from the process would not stop code that can write the user's other files.
It takes a sandbox for stages, or a signing key that another user holds. Meanwhile `export` says when an archive has such code.

**Test.** `tests/bugs/541_audit_after_export_hands_over_signing_key.py`, which is expected to fail.

**Found by** an independent tester of security.
