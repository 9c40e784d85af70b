# 801: a receiver that starts while its antenna is silent can take another sender that gives the same station

**Open.** Two senders with one station number reach a feed's port, its own is silent, and a new receiver starts meanwhile: the other's samples are logged as the feed's. Give `receive` its `--sender`, or each digitiser a station of its own.

**Cause.** A feed's receivers [tell each other](bug-736-new-standby-takes-another-station.md) only the station.

**What was tried.** Enforcing the sender's address too. That lost a whole antenna if its stream came by [two paths](bug-831-standby-sees-another-address.md), or came back under [a new address](bug-838-new-address-is-refused.md), so it was undone.
A new address during a silence looks the same in both cases. What is left to try is to tell two paths by their equal samples, and to ask the operator about any other new address.

**Test.** `tests/bugs/801_*.py`, which is expected to fail.

**Found by** its author, while fixing 831.
