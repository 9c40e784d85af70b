# 907: Agents that shared a disk each set room aside, until none could write a log

Six machines of one `tidelock run`, with large states, stood for good on a disk that had room for the run.

**Cause.** That of [905](905-reserve-stops-a-run-that-fits.md), and each agent allowed itself an eighth of the same disk.

**Fix.** That of 905.

**Test.** `tests/system/disks/agents_on_one_disk_share_its_room.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 963.
