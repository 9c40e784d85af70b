# 857: Among five machines, `import` could end with its checkpoint on two disks

With those two lost, the first rounds of the run could not be computed, audited or exported again.

**Cause.** [973](973-import-ends-before-its-checkpoint-is-on-disk.md) waited for two copies, where [900](900-checkpoint-on-two-disks-stands-in-for-input.md) asks for three.

**Fix.** It waits for as many as any checkpoint of that part needs to stand in for trimmed input.

**Cost.** Among five or more, `import` waits for a third disk with room.

**Test.** `tests/system/archives/import_among_five_ends_with_full_redundancy.py`, which was seen to fail without the fix.

**Found by** a developer, who read the fix of 973.
