# 1973: A leap second during a run is not in its times

**How it showed.** A night ran across the end of 2016. After that every time in its Measurement Set was a second late, and a scan that was given in UTC began a second early.

**Cause.** Rounds count the seconds that pass, as VDIF does, and those were added to the start as if they were UTC's. The delays were right, since they need just the seconds that pass.

**Fix.** Schedules, orders, sets, SIGPROC files, Python's times and `spectrum` go through ERFA's table of leap seconds. A set cannot say 23:59:60, and a time that repeats would join two integrations. So its clock goes at half speed for the last two seconds of such a day.

**The rest.** The runtime has no such table, so after a leap second `--from` and `--to` still meant a second earlier than they said. The radio's commands now lend it theirs, in `parse_round`, which every such option goes through.
A run whose graph has no `start` is left alone, since its times are those of the wall clock.

**Cost.** A few look-ups in the table for each time that is written. A span across a leap second has one more second of rounds, and a guest or a replay that was begun with a time after one resumes only by its round. A leap second that the installed ERFA does not know of is missed, and so is any in a build without the radio.

**Test.** `radio/tests/system/correlator/times_allow_for_a_leap_second.py`, and `radio/tests/system/correlator/span_allows_for_a_leap_second.py`.

**Found by** a review of the promises, with [other defaults](../observatory/defaults-of-a-night.md).
