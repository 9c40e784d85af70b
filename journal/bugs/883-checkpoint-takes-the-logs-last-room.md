# 883: A large checkpoint took the last room, and a run that would have fitted stood for good

The test of [907](907-agents-on-one-disk-starve-each-other.md) failed now and then: six agents had room for one checkpoint and a half, and the logs got only what that half left by chance.

**Cause.** A checkpoint of any size could take all the room, and borrow what [963](963-no-checkpoint-on-full-disks.md) sets aside. The logs wait until that is whole again,
which it never was if the checkpoint freed nothing.

**Fix.** Only a checkpoint whose share on that machine fits what is set aside may borrow it. A larger one must leave the logs 8 MiB, or a sixteenth of a tiny disk. It need not if it lets logs of over 8 MiB be trimmed ([911](911-kept-checkpoints-take-the-next-ones-room.md)). The room is checked after each write too, since agents may share a disk.

**Cost.** Any other large checkpoint needs 10 MiB more room. The parts of one that does not fit still keep theirs, so logs that need more than 8 MiB then find the disk full, and status says so.

**Test.** `tests/system/disks/checkpoint_leaves_room_for_logs.py`, which was seen to fail without the fix. That of 907 is unchanged.

**Found by** the test of 907, in CI.
