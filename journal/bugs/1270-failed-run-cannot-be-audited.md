# 1270: The last rounds of a failed run cannot be audited, nor its archive imported

**How it showed.** A stage before the output's node crashes. An audit of the last saved rounds then fails, and so do the audit and the import of the whole archive.

**Cause.** `furthest_rounds` and the planner of re-runs take every node as far as the outputs, and so into the round of the crash, on which no saved round depends.

**Fix.** A re-run goes no further than the outputs need, or than each node is known to have got (`rounds_needed`). In an archive, the fingerprints say how far that is, so archives of earlier releases gain too, and an import keeps those ends.
On a cluster, the rule holds for a run that has failed, and for re-runs of a re-run.

To stop every node where the outputs no longer need it would have been simpler. But a sound run's last fingerprints would then not be compared.

**Cost.** An import's plan has a round for each node.

**Test.** `tests/system/archives/failed_run_is_audited_and_imported.py`.

**Found by** the review that listed the known bugs at 5a247431.
