# 812: A disk that was left out for a while can bring back input that was never acknowledged

After a power cut a machine started with an empty folder, and later with its own disk, which alone had the last batch. The run forked. If it had been deleted, it was back under its own name, with that batch in place of the rounds that had been acknowledged.

**Why the batch must be kept.** The disks are the same, bit for bit, if it was acknowledged on this disk and on another that has since come back from a backup. It is then the only copy: [748](748-surviving-disk-after-a-partial-backup.md).
So the fork is [a stated limit](../../docs/limits.md).

**Fix.** The wrong answer was the name. A tombstone now notes which of a feed's epochs were followed by other rounds, and a version that contradicts it comes back as a fork, as it would beside the living run.

**Test.** `tests/system/recovery/remounted_disks_input_is_kept_as_a_fork.py`. It replaces one that demanded no fork at all, which the test of 748 forbids.

**Found by** an independent tester, who attacked the fix of 748.
