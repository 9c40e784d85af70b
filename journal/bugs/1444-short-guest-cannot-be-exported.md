# 1444: A guest that begins late and ends before its first checkpoint cannot be exported

**Open.** `export` exits 1 with `the start of the observation has been trimmed`, though nothing has, and the guest audits as identical. So it does for any span in a late guest's first stretch. docs/guests.md admits only that such an archive begins about a second in.

**Promise.** docs/guests.md: a guest's archive "has the shared feeds too", and "a recording is exported only through a guest".

**Cause.** The export's `find_start` knows only round 0 and checkpoints. An archive cannot start with new stages at the guest's own cut, as an audit in place does.

**Test.** `tests/system/archives/short_guest_can_be_exported.py`.

**Found by** a tester of the operator's tools.
