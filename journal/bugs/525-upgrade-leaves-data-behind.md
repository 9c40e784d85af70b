# 525: an upgrade ended every run, and its steps left pins and input behind

**How it showed.** The guide was followed to the letter, and nothing warned. The new cluster had neither the pinned span of a run with `--retain`, nor the input beyond its outputs, and no run could be resumed.

**Cause.** Since [161](161-versions-not-raised.md) an earlier folder was refused, and the guide said to export each run. But an archive is one span.

**Fix.** The folders and the etcd of c29404f are read in place. A struct's number of fields tells its earlier encoding (`TL_EARLIER_FIELDS`), and what that lacks is taken to be whatever deletes least.
An agent labels its folder anew before it writes anything, and a run's records are written whole at their first change. Format 3 also stood for earlier encodings, whose peaks
have another type; those are still refused by name, and left as they are. An export of a whole run names what it leaves out.

**Test.** `tests/system/cli/runs_resume_after_an_upgrade.py` upgrades a folder that c29404f left, by `run`, by agents, and with an empty etcd. It was seen to fail without the fix.
`tests/system/archives/export_names_the_pins_and_input_left_out.py` follows the export's advice.

**Cost.** A run that the old program deleted comes back if a disk that missed the deletion returns after the upgrade, since its tombstone does not say what it knew of.
If two histories of an upgraded run meet, they are kept apart a little more often.

**Found by** an independent tester of the operator's tools.
