# 2241: A guest takes its host for deleted, though that is back

**How it showed.** A host is deleted in a backup, and the original disks bring it back under its name, with all its input and its guest's pin.
The guest's audit and export say that the host has been deleted. Pinned output that loses every copy is not computed again, and `unpin` leaves the host's pin.

**Promise.** S2, S11 and G10.

**Cause.** A run that outlives its deletion returns as a fork, with a new id. The guest knows only the old id, which is the tombstone's.
Likewise the pin on a host stays for good if it is the guest that returns so.

**Fix.** A guest whose host is deleted takes the run of the same family and name for its host (`Recovery::follow_returned_hosts`). It does so only if its outputs were last written in a term that this run has seen,
since a guest that went on in the other history may have read other input. To keep the old id for the run was not chosen: every disk that has the tombstone deletes that id's folder.

**Not changed.** If it is the guest that returns so, its pin on the host stays until the operator unpins it there. That keeps rounds, and loses none.

**Left.** If the guest had rounds left to make when the backup was taken, both histories write them, and it forks although the bytes agree. Both versions are kept and can be read.
The backup's version still takes its host for deleted, so it is neither audited nor made again. The test met that in one run of eight, and now takes its backup when all output is saved. No test shows it.

**Test.** `tests/system/recovery/guest_finds_a_host_that_outlived_its_deletion.py`.

**Found by** a tester of the operators' tools.
