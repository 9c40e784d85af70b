# 232: `audit`, `replay` and `import --dir` waited for ever when the folder's cluster ended

They ask for status with no time limit, so as to outlast any failure. But the cluster in a folder ends with the command that started it, and nobody starts it again.

Every question and order to such a cluster, and the wait for a run's logs, now looks at the folder's lock, and exits 1 once it is free. The same command resumes a replay or an import.

Test: `tests/system/archives/audit_ends_when_the_folders_cluster_does.py`.

**Found by** the review that listed the known bugs at c29404f.
