# 1603: A recording with no end takes the room for another's files, which then stands

**How it showed.** With no fault, a recording of eight feeds retains 8 MiB of each, and so needs 576 MiB of disks of 800. A recording with no end is fed beside it, and leaves only 203 MiB. The first fills that before any of its files is whole, so none can be deleted, and it takes no more input.

**Promise.** docs/sizing.md: a recording that fits claims its retention, "and for each log a file and five seconds more", and comes before one with no end.

**Cause.** Since the fix of 1530 and 1531, `claims_of` cuts a claim down to two files as soon as `most_bytes` exceeds what is free. The other run is allowed to write until the two are equal, so any small file tips it over.

**Fix.** A claim that has been made stands until the disk is two files short of it. Whether the files fit is judged without the five seconds that trimming takes.
A recording with a last round had the same edge: its whole claim lapsed once a byte of it was taken.

**Cost.** A recording that has come to lack up to 128 MiB keeps others off its disks, as one that fits does.

**Test.** `tests/system/disks/recording_of_many_feeds_keeps_room_for_its_files.py`.

**Found by** a tester of the core.
