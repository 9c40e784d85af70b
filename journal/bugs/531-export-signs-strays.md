# 531: `export` signed a folder that `audit` then refused

**How it showed.** Pieces of an earlier `--scatter` export were gathered along with the new ones.

**Cause.** Since [212](212-planted-file-in-an-archive.md) an archive may have no unlisted file, but `export` did not look for any.

**Fix.** Before it signs, it lists them and exits 2. Once they are taken out, the same command finishes.

**Test.** `tests/system/archives/second_scattered_export_can_be_audited.py`.

**Found by** an independent tester of the operator's tools.
