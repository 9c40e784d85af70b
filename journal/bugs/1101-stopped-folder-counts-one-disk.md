# 1101: The status of a stopped folder counted rounds that were on one disk

Everything was killed while the last rounds of a log had reached only its head. No folder was lost. Status counted those rounds as `saved`, or as `acked`, so a sender could have thrown away frames that had one copy.

**Cause.** One figure answered two questions. `read` must give all that may have been saved, so it allows for a folder that has gone back in time ([124](124-stopped-folder-reads-short.md)). Status used the same end.

**Fix.** Status counts a round only if a record says that it was committed, or a quorum has it. A folder that is gone is taken to have had it. The rest can still be read, and are named in a problem.

**Cost.** If a folder really is an old copy, the count can be a batch below what a running cluster had shown, until the cluster is started. That is the safe side: a sender resends the batch.

**Test.** `tests/system/status/stopped_folder_counts_only_what_two_disks_have.py`, which was seen to fail without the fix, for an output and for a feed.

**Found by** a developer, who read the code.
