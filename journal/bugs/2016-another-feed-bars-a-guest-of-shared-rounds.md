# 2016: After a fork, a feed that a guest does not read bars it

**How it showed.** A guest is done at round 800, and its host's feed forks at 1,000. The host has a second feed of 100 rounds, which is the same in both versions, and which the guest does not read. The guest's audit and export are refused, also once the fork is deleted. Before the fix of 1940 that export was sound.

**Promise.** docs/guests.md: a guest is audited and exported as any run, while its host has the input.

**Cause.** `note_rival` keeps one `parted_at`, the least over all of the host's feeds. It is what is left of 1941.

**Fix.** A run notes where each of its feeds parts from each fork. A guest or a re-run goes by the feeds that it borrows. One that has not started has no logs yet, and goes by the least, as for a fork that was stored without the list.

**Cost.** A number for each feed and fork, in the plan.

**Test.** `tests/system/recovery/guest_of_shared_rounds_ignores_another_feed.py`.

**Found by** a tester of the fixes.
