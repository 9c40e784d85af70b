# 1271: Guests failed after a restore that lost nothing

**Found by** a tester of backup and restore. etcd and one disk of five were put back to a backup. After `recover` the host had all its input, and its guests had failed for good.

**Cause.** The old disk had served the old etcd for a moment, so the host's true plan took the place of another history's. A guest failed on any such change, and on any fork of its host,
even one that was about to be deleted for having the same bytes.

**Fix.** A guest goes by input. A join loses none, and no longer counts. A host notes each fork that has input of its own, and forgets it if the bytes turn out the same. Its guests wait meanwhile.
They fail if the bytes differ, or if nothing could be compared for 20 s; if the fork proves redundant later, they can be resumed. The note outlasts the fork, so a guest that was closed at the time is judged too.

**Cost.** A field in the plan, and that wait. A guest that is known to have read beyond a forced seal fails, since it would otherwise go on from input that no log has.

**Test.** `AGuestsHost.ThatWasServedFromABackupAndLostNothingKeepsItsGuest` and `AGuestsHostForks.ButTheGuestGoesOnIfTheBytesAreTheSame`.
