# 881: a feed that waited on a copy of etcd went into the original, if that had had no coordinator for a moment

**Cause.** Since [852](852-no-reads-with-a-full-etcd.md) a client believed any agent that had no coordinator, and went on doing so.

**Fix.** Only a reader does. One that writes needs a coordinator anyway, and goes by its word alone.

**Test.** `tests/system/copies/feed_to_a_copy_spares_an_original_without_coordinator.py`.

**Found by** an independent tester, who attacked the fix of 852.
