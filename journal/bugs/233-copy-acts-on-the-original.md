# 233, 234: commands on a copy of a folder acted on the running original

`delete --dir COPY` deleted the original's run, `stop` ended it, and `feed` put its frames into the original's feed. A copy has the same key, and led there in three ways:

- `etcd.url` has the absolute path of the original's socket. `--dir` now derives the socket from the folder, and uses it only while that folder is locked, which also covers a copy made of hard links.
- The copy's etcd names the original's coordinator and every agent's port. `LocalCluster`, which `run`, Python and every other command start, now strikes them out first.
  Only then does it make `sockets/ready`, the link by which agents and clients reach etcd, so a client that starts together with `run` never sees them.
- A recovery took absent machines' addresses from the plans on the disks. It no longer does.

Tests: `tests/system/copies/delete_in_a_copy_spares_the_original.py`, `tests/system/copies/feed_to_a_stopped_copy_spares_the_original.py`, and `tests/system/copies/started_copy_never_dials_the_original.py` with its cases.
Cost: one more write to etcd at each start. Status has no address for a machine that has been away since then.

**Found by** the review that listed the known bugs at c29404f.
