# 179: a fork was deleted after it had been fed, and a deleted run came back

A fork with the run's bytes stayed for its pin, was fed rounds of its own, and was deleted with them when the pin went. And a run that had been deleted with
its fork came back when etcd was lost while one machine had missed both deletions.

**Cause.** `ForkCheck` kept its first verdict. And a tombstone that had left a fork spared every version until the cluster was back in service.

**Fix.** The comparison begins again whenever a feed of the fork ends elsewhere, or either plan is fenced anew, and nothing is deleted in a step that changes
the fork. A tombstone takes over what its deleted forks' tombstones cover, and stops sparing once the fork that it left has been deleted (`join_deletions`).

**Test.** `ForkLeftovers` in tests/sim/recovery/what_versions_keep_test.cpp.

**Found by** the review that listed the known bugs at c29404f.
