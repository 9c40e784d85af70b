# 801: a receiver that started while its antenna was silent took another sender that gave the same station

**Cause.** A feed's receivers [told each other](736-new-standby-takes-another-station.md) only the station. Enforcing the sender's address was tried first, and undone: it lost a whole antenna
if its stream came by [two paths](831-standby-sees-another-address.md), or came back under [a new address](838-new-address-is-refused.md).

**Fix.** A receiver compares the samples of any other sender of its station with its own. One that differs is barred, also for the feed's other receivers and
[their successors](920-station-is-forgotten.md). A new receiver at the head logs nothing until its standby has spoken, or for 1.5 s.

**Test.** `tests/system/sources/new_standby_takes_no_other_sender.py`, which was seen to fail without the fix.

**Cost.** That wait. A barred address stays barred until the command is changed.

**What cannot be fixed.** A sender that gives the feed's station, and is never heard while the feed's own is, looks exactly like that digitiser under a new address. Only `--sender` can say otherwise. That is [839](839-unheard-sender-passes-for-the-antenna.md).

**Found by** its author, while fixing 831.
