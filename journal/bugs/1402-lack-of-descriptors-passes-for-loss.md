# 1402: A lack of descriptors passes for the loss of every copy

**How it showed.** A feed's machines have no free descriptor for some seconds, while a follower reads old rounds. `read --follow` exits 1 with "feed dish has lost every copy of rounds 0 to 299999". No disk was harmed, and a later read gets them all.

**Promise.** `read --follow` waits through any failure, and a machine that is short of descriptors is waited for.

**Cause.** After half a second `Folder::read` gives an empty buffer for a file that it cannot open. `Replica::inspect` takes those rounds for decayed, and the coordinator for lost.

**Fix.** A read that lacks a descriptor, or memory, to open its file gives no answer, and is tried again until it can.

**Cost.** None.

**Test.** `tests/system/disks/lack_of_descriptors_is_no_loss.py`.

**Found by** a tester of the core.
