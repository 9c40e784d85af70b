# 543: a file could still be planted in an archive, behind a link

**How it showed.** `code` was made a link to a folder that could not be listed. `audit` passed, and `check graph.toml` from inside it ran the planted plugin.

**Cause.** What could not be listed was passed over, and from inside that folder no manifest was to be found.

**Fix.** An archive is refused if `code` is a link, or if a folder in it cannot be listed.

**Test.** `tests/system/security/planted_plugin_behind_a_link_never_runs.py`.

**Found by** an independent tester of security.
