# 382, 540: a file that anybody could leave in /tmp kept sources from starting

**How it showed.** With a `manifest.json.sha256` in `/tmp`, a graph below it was taken for an archive's. Its sources were dropped without a word, and its plugins refused, or taken from an archive that had been copied there.

**Cause.** The lookup believed any folder above the graph. The fix of [212](212-planted-file-in-an-archive.md) had widened that from two folders to all.

**Fix.** A folder that is sticky and open to all users is never an archive. `audit`, `replay` and `import` refuse one, so the two cannot disagree. Whenever sources are dropped, that is said.

**Test.** `tests/system/security/file_in_tmp_drops_no_source.py`, and `tests/system/security/manifest_above_a_graph_swaps_no_plugin.py`.

**Found by** its author, while reviewing the fix of 212, and an independent tester of security.
