# 1216: An archive in a group's folder started its sources, and its plugins needed no signature

**How it showed.** After `export` into a folder of mode 3775, `submit` of its graph ran the source, and `check` loaded a plugin that had been put there.

**Cause.** The fixes of [540](382-540-file-in-tmp-drops-sources.md) and [621](621-archive-in-a-groups-folder.md) took no such folder for an archive, whoever had put the manifest there.

**Fix.** There, a manifest counts for what belongs to the same user. A stranger's still says nothing about one's own folder beside it.

**Cost.** None. `audit`, `replay` and `import` still refuse such a folder until it is closed.

**Test.** `tests/system/security/archive_in_a_sticky_folder_starts_no_source.py`.

**Found by** the review that listed the known bugs at 5a247431.
