# 1710: The import of a late guest serves rounds that the guest never had

**How it showed.** A guest begins in round 1,100, and has a checkpoint at 1,000. It is exported with `--from 1500`. The import says that it has the rounds from 1,100, identical to the archive's, but `read` gives those from 1,005.
The first 95 come from a stage whose longer path still gave zeros. Nothing has compared them, and an export of the import signs them.

**Promise.** A10: an import is a run again, with the same round numbers and bytes.

**Cause.** Since the fix of [1444](1444-short-guest-cannot-be-exported.md), the export's `rounds_of` begins an output no earlier than the guest's, so a checkpoint before that is accepted. But `assemble` writes `late_start` only if the archive starts with new stages. So the import begins its outputs at the checkpoint.
Before, such an export was refused while the guest was under way, and had this fault once it had ended.

**Fix.** Every archive of a late guest has the guest's first round in `late_start`, and an import begins its outputs no earlier.

**Cost.** An archive that was made with the fault does not say that it is a guest's. Export it again, or read its import only from the round that `import` names.

**Test.** `tests/system/archives/import_of_a_guest_has_no_earlier_rounds.py`.

**Found by** a tester of the archives' fixes.
