# 533: a `run` that filled its disk could be neither stopped nor deleted

**How it showed.** Its etcd died, `run` exited 1, and no command could start that etcd again.

**Cause.** The agents share the disk with etcd, and took all of it.

**Fix.** The agents of a folder count the disk as full while 96 MiB are left, or an eighth of a small one. Small files, such as plans, are still written. So the run stalls, and status says why.

**Test.** `tests/system/disks/full_folder_can_be_emptied.py`.

**Cost.** That room, and one `statvfs` for each write, under `run` alone. If another program fills the disk, room must still be made by hand.

**Found by** an independent tester of the operator's tools.
