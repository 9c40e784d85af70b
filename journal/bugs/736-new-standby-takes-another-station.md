# 736: a new standby took another station while the feed's own was silent, and was given the head

4,000 rounds of that station were logged as the feed's, although the head's receiver knew better.

**Cause.** Each receiver chose its stream alone.

**Fix.** A feed's receivers [tell each other](369-lone-packet-at-the-head.md) which station has been logged. One that has yet to choose keeps to that, and one that has taken another fails and is started again. A standby is cold until it has been told, or for 1.5 s.

**Test.** `tests/system/sources/new_standby_brings_in_no_other_station.py`.

**Cost.** To turn to another station, change the command: a receiver that is merely started again keeps to the last. For senders that give one station, see [801](801-new-standby-takes-another-sender.md).

**Found by** an independent tester of the clients and connectors.
