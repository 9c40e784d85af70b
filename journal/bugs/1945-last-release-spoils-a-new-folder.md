# 1945: The last release opens a new folder, and spoils its late guests

**How it showed.** An operator goes back to 5a247431 for a moment. It opens the folder without a word, computes a late guest with other bytes, and may fail it as "not deterministic". After that this release too audits the guest as `different`, and cannot make its output again. Given a late guest's new archive, that release says that a checkpoint does not fit, and names no version.

**Promise.** A program that meets another version of a record, a folder or an archive names both, and leaves it as it is.

**Cause.** Records and manifests have gained fields that decide a guest's bytes ([1230](1230-bounds-change-a-late-start.md)), but only the wire's version was raised. The older program drops what it does not know when it writes a plan again.

**Fix.** Folders now have format 5, and etcd's record 7. Both are read as before and labelled anew, so 5a247431 refuses them from then on.

**Cost.** There is no way back but a backup. The archive's format is unchanged: that release fails on a late guest's new archive, though with a poor message.

**Test.** `tests/system/cli/last_release_refuses_a_folder_that_it_would_spoil.py`.

**Found by** a tester of the operator's tools.
