# 1714: The export of a late guest's import audits as different

**How it showed.** A late guest has a part with no feed and no output. A span of it is exported and imported, and that run is exported with `--quick`. This exits 0, and the archive's audit says `different`.

**Promise.** A8: an export that exits 0 can be audited, and is `identical`.

**Cause.** The export's `find_start` starts a part in round 0 if its logs allow that, and this part has none. For a guest `running_` forbids it. But an archive that starts at a checkpoint has no `late_start`, so its import no longer knows that its stages began late; see [1710](1710-import-has-rounds-before-its-guest.md).

**Fix.** No archive starts before the checkpoint that its run began from (`first_cuts_run`), whatever logs the part has.

**Cost.** None. An archive that audits as `different` for this reason must be exported again.

**Test.** `tests/system/archives/guests_import_is_exported_with_its_idle_part.py`.

**Found by** a tester of the archives' fixes.
