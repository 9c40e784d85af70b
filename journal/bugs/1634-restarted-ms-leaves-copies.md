# 1634: `ms` that is restarted twice in a scan leaves a copy of it for good

**How it showed.** `NAME.partial-FROM-TO` stays beside the whole set, with no message, though it has no round that the set lacks. Each further restart leaves another.

**Promise.** A partial set is written anew, and stays only if it had rounds which are gone (docs/correlator.md).

**Cause.** `Exporter::put_aside_` knows only the set that this process put aside. It came with the fix of [1427](1427-restarted-ms-names-half-a-scan.md).

**Fix.** When a set is closed, the folder is searched for every partial set of that scan which bears the name that `ms` gave it.

**Cost.** One listing for each scan.

**Test.** `radio/tests/system/correlator/restarted_ms_leaves_no_spare_copies.py`

**Found by** a tester of the clients and connectors.
