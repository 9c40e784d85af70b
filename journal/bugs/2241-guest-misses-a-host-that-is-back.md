# 2241: A guest takes its host for deleted, though that is back

**How it showed.** A host is deleted in a backup, and the original disks bring it back under its name, with all its input and its guest's pin.
The guest's audit and export say that the host has been deleted. Pinned output that loses every copy is not computed again, and `unpin` leaves the host's pin.

**Promise.** S2, S11 and G10.

**Cause.** A run that outlives its deletion returns as a fork, with a new id. The guest knows only the old id, which is the tombstone's.
Likewise the pin on a host stays for good if it is the guest that returns so.

**Fix.** A guest whose host is deleted takes the run of the same family and name for its host (`Recovery::follow_returned_hosts`). It does so only if its outputs were last written in a term that this run has seen,
since a guest that went on in the other history may have read other input. To keep the old id for the run was not chosen: every disk that has the tombstone deletes that id's folder.

**Not changed.** If it is the guest that returns so, its pin on the host stays until the operator unpins it there. That keeps rounds, and loses none.

**A guest that made rounds in the backup** did not follow, so those were neither audited nor made again. It now follows if both histories have all that it read (`has_input_of`).
The tombstone says where the deleted history ended each feed's last epoch, and two histories that share an epoch share all before it. That entry uses the ends that tombstones already had, so no format changes.
To follow always, and let the audit find other input, was rejected: lost output would be made again from that input with no message.

**Test.** `tests/system/recovery/guest_finds_a_host_that_outlived_its_deletion.py`, and `AGuestOfABackup` in `tests/sim/recovery/guests_histories_test.cpp`.

**Found by** a tester of the operators' tools.
