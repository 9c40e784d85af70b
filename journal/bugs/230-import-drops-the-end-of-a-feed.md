# 230: `import` exited 0 with part of a feed missing

A run is done when its outputs are, and they need not depend on every round of every feed. `import` then confirmed the run and killed the workers that were still feeding.

`import`, and `replay` of an archive, now wait until each feed has had all that the archive holds of it acknowledged, and only then compare and confirm.
Once the run is done the workers no longer wait for its nodes to read, or they would stop 256 MiB ahead of them.

Test: `tests/system/archives/import_keeps_the_end_of_a_feed.py`, which now also demands that the import succeeds. Cost: an import lasts until its input is logged.

**Found by** the review that listed the known bugs at c29404f.
