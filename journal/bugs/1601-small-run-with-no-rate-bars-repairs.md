# 1601: A small run with no rate bars the repair of a last copy, and stops recordings

**How it showed.** A run with 40 slow feeds and no `rate` retains 1 MB, on five disks of 1 GiB with 893 MiB free. The three machines that have an earlier run's 128 MiB of input are lost, 15 s apart. No copy is made, not even of the last, so acknowledged input is lost. With no fault at all, 20 such feeds keep a recording with no end from having one round acknowledged on empty disks. Neither happened at 5a247431.

**Promise.** When a copy is lost another is made. Input is acknowledged for as long as the disks have room.

**Cause.** Without a rate, `growth_of` takes a whole file for what each log writes in the next seconds. The fix of 1530 and 1531 cuts a claim down only to `kept_bytes + soon_bytes` and two files, so `needed_bytes` still exceeds the disk.

**Fix.** Without a rate, a run's logs share two files for the next seconds. Each claims of a new file only as much as it has written so far, or that share.
And whatever the rates, a last copy leaves only what the recordings cannot do without, and two files.

**Cost.** Many feeds with no rate that have yet to write much may find the room for their first files taken.

**Test.** `tests/system/disks/last_copy_is_mended_beside_a_small_run_with_no_rate.py`.

**Found by** a tester of the core.
