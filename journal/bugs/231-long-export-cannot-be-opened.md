# 231: a long export was signed, and could not be opened

After about 136,000 checkpoints the manifest passes 64 MiB. The reader hashed only that much of it, and called the archive damaged. Parsing also took quadratic time, because of a callback.

The whole manifest is now read, and checked after it is parsed. Reader and writer share one limit of 16 GiB, so nothing is signed that would be refused. Archives that were refused now open.

Test: `tests/system/archives/long_export_can_be_opened.py`. The first reproduction, `tests/system/archives/export_of_138000_checkpoints_is_audited.py`, makes the checkpoints for real, and is skipped on a host that lacks the room or the speed.
This one signs a manifest of the same size, and demands that `audit` and `import` succeed, where that one took a timeout for a pass.

**Found by** the review that listed the known bugs at c29404f.
