# 525: the steps for an upgrade left pins and input behind

**How it showed.** They were followed to the letter, and nothing warned. The new cluster had neither the pinned span of a run with `--retain`, nor the input beyond its outputs.

**Cause.** Since [161](bug-161-versions-not-raised.md) an earlier folder is refused, and the guide said to export each run. But an archive is one span.

**Fix.** The guide now takes out each pin and the rest of each feed, keeps the old folders, and says that no run is resumed. An export of a whole run names what it leaves out; the program from before the upgrade cannot.
Converting the folders was rejected: format 3 stands for two encodings that cannot be told apart, and its plans lack what recoveries now rely on.

**Test.** `tests/bugs/525_export_leaves_out_pins_and_input.py` follows the export's advice. The guide's steps were tried by hand, from c29404f.

**Cost.** An upgrade from wire version 7 ends every observation.

**Found by** an independent tester of the operator's tools.
