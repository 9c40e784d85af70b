# 973: on slow disks `import` could end before its first checkpoint was on any

`radio/tests/system/correlator/replay_test.py` failed once on a very busy host: a run that had just been imported into a new folder had "no checkpoint in what is left".
`import` had exited 0, but the first rounds of its span could never be audited, replayed, exported or computed again.

**Cause.** The archive's checkpoint was only in the agents' memory. `import` waited at most 5 s for a clean status, and then ended its cluster.

**Fix.** The coordinator confirms an import only once two disks have that checkpoint.

**Cost.** `import` waits for that. If no two disks have room for it, it fails after five minutes, and the same command goes on later.

**Test.** `tests/system/archives/import_ends_once_its_checkpoint_is_on_disk.py`, which was seen to fail without the fix.

**Found by** running the tests over and over.
