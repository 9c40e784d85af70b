# 2241: A guest takes its host for deleted, though that is back

**How it showed.** A host is deleted in a backup, and the original disks bring it back under its name, with all its input and its guest's pin.
The guest's audit and export say that the host has been deleted. Pinned output that loses every copy is not computed again, and `unpin` leaves the host's pin.

**Promise.** S2, S11 and G10.

**Cause.** A run that outlives its deletion returns as a fork, with a new id. The guest knows only the old id, which is the tombstone's.
Likewise the pin on a host stays for good if it is the guest that returns so.

**Fix.** None yet; it is open. A new guest of the same graph and `--from` should give the bytes while the host has all the input.

**Test.** `tests/system/recovery/guest_finds_a_host_that_outlived_its_deletion.py`.

**Found by** a tester of the operators' tools.
