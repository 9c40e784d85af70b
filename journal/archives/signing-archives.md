# Signing archives

**The problem.** An archive's hashes showed damage and nothing else. Whoever changed a plugin and put the hashes right had it loaded, and got "identical".

**The scheme** is Ed25519 over the manifest's bytes, with keys in PEM, so that `openssl` alone checks an archive. The choices were whose key, and how an auditor comes to trust it.

| whose key | for | against |
|---|---|---|
| The cluster's, from which one for etcd is already derived | No new file. | Every agent and every stage can read it, so one broken machine could forge all archives. Readers could not export. A cluster does not last as long as its archives. |
| A person's or an observatory's | None of those. | One more secret to keep. |

We took the second. So that it costs nothing to begin with, the first export makes a key for its user, who trusts it.

**With no trusted key, `audit` refuses.** We thought of going on with a warning, or of believing the key in the archive the first time. Both load a stranger's code before anyone has read the warning.

**An edited graph is not damage, and is not audited either.** People do change a parameter in `graph.toml` to see what happens. To run it without being asked could print "identical" beside a
graph that was never observed. So the signed graph lies in `code/`, the one at the top is a copy, and `--graph` runs any other and lists what differs.

**Found on the way.**

- `ms`, given the graph in an archive, loaded its plugins by a path of its own, with no check at all. It now takes them only under a trusted signature.
- A resumed export signs hashes that it reads back from its folder, where others may write. Each line of those notes is now tagged with the signing key.
