# 212: a file planted in a signed archive passed `audit`, and `check` then ran it

**How it showed.** With `code/smooth.so` added, `audit` said `identical`, and `check code/graph.toml` loaded that file. From inside `code/`, `run graph.toml` started the archive's sources.

**Cause.** The manifest was looked for only beside the graph, and by the path as typed. Nothing minded files that the manifest does not list.

**Fix.** One lookup serves plugins and sources. It goes through every folder above the graph, by the path as typed and with its links resolved (`linux/graph/load_graph`).
`audit`, `replay` and `import` refuse an archive with an unlisted file, but for those that `--graph` or `--plugin` name, and for the drafts, checkpoints and
fingerprints that an export can leave behind, which nothing reads.

**Test.** `tests/system/security/planted_plugin_in_an_archive_never_runs.py`; `tests/system/archives/archive_test.py` has other places and other ways to name the graph.

**Cost.** Notes of one's own must be kept outside the archive's folder.

**Found by** the review that listed the known bugs at c29404f.
