# 2973: A trigger passed off other antennas' dumps as its own

**Kind.** Loss. It was in no release.

**Cause.** A dump that is there is passed over, and its path said nothing of `--antennas`.

**Fix.** Each choice of antennas has its own folder, and so its own pins and run. Refusing a dump that lacks a file would have stalled a trigger whose files are taken away as they come.

**Test.** `trigger_test.py`.
