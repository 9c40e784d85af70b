# 5003: a silent feed spoiled a late guest's archive

**Kind.** `export` exited 0 with an archive that nothing could open, or took memory without end. Found by a trial.

**Cause.** A feed that had ended before the guest began got a range that ended before it began.

**Fix.** Such a feed has no rounds in the archive.

**Test.** The case `silent` of `tests/system/archives/guests_import_is_exported_with_its_idle_part.py`.
