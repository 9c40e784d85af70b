# 2225: A schedule whose comment says that its times are local is read as UTC

**How it showed.** Under `# times in SAST`, `# times are local`, `# all times UTC+2`, `# local time, field, ra, dec` or `# times in TAI`, the times pass for UTC. Under `# offsets in minutes`, `+30` is 30 s. The exit code is 0, and the scans are phased and labelled at the wrong times. `# times in LST` and `# time(AWST) field ra dec` are refused.

**Promise.** A comment that gives another order, unit or frame than the file would be read in is refused (docs/correlator.md).

**Cause.** The other units of a schedule, in `radio/correlator/scans.cpp`, have no scale or unit of time but `lst`.

**Fix.** A schedule is refused if a clause whose subject is the times gives another scale, and a time has no zone of its own; or another unit, and a time is an offset.

**What was rejected.** To add those words to the other units. That would refuse `# dwell time in minutes` and `# sunset in SAST`, as in bug 1693.

**Cost.** It goes by a list of common zones and wordings, so a rare one still passes. A comment such as `# time zone: SAST` refuses a file that is in UTC, unless another says so.

**Since then.** [A table has one reading](../observatory/a-table-has-one-reading.md) has replaced that fix.

**Test.** `Tables.NorOfASchedule`.

**Found by** a tester of the clients and connectors.
