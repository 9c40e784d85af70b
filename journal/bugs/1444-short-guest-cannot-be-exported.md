# 1444: A guest that begins late and ends before its first checkpoint cannot be exported

**How it showed.** `export` exits 1 with `the start of the observation has been trimmed`, though nothing has, and the guest audits as identical. So it does for any span in a late guest's first stretch. docs/guests.md admits only that such an archive begins about a second in.

**Promise.** docs/guests.md: a guest's archive "has the shared feeds too", and "a recording is exported only through a guest".

**Cause.** The export's `find_start` knows only round 0 and checkpoints. An archive cannot start with new stages at the guest's own cut, as an audit in place does.

**Fix.** An archive can start as a guest does, with new stages. Its manifest then has `late_start`, which an audit and an import obey. That is now how every late guest is exported whose input is all there, so its first second is no longer left out.

**Cost.** An earlier release refuses such an archive: its first checkpoint "does not fit its graph".

**Test.** `tests/system/archives/short_guest_can_be_exported.py`, and `tests/system/archives/late_guests_archive_is_whole.py`.

**Found by** a tester of the operator's tools.
