# 541: an audit of one's own export ran the cluster's code beside the signing key

**How it showed.** A cluster that had been broken into gave a run a plugin. The user who exported that run then audited the archive, or loaded its graph, and the plugin copied `signing.pem`.

**Cause.** Since [213](213-export-runs-the-clusters-code.md) `export` does not load that code. But it signed it, and a user trusts their own key.

**Fix.** `submit`, `run` and `import` note the hashes of the code that they give a cluster (`linux/graph/known_code`), and the manifest vouches only for those, or for all with `--trust-code`.
`audit` is promised to need no option, so it runs any other code confined by Landlock and seccomp (`linux/os/confinement`), and a child process reads the signing key for it.
`replay`, `import` and whatever loads the archive's graph refuse that code until the user says `--trust-code`.

**Test.** `tests/system/security/audit_after_export_keeps_the_signing_key.py`, and `tests/system/security/unvouched_code_is_confined_or_refused.py`, whose plugin tries 13 ways out. Both were seen to fail without the fix.

**Cost.** To replay or import one's export of a run that has somebody else's plugin, or that was submitted with an earlier release, takes `--trust-code` once; so does its audit on a kernel without Landlock.
The manifest has a list more, which earlier programs ignore. Earlier archives lack it, and are run as before.

**Found by** an independent tester of security.
