# 736: a new standby took another station while the feed's own was silent, and was given the head

4,000 rounds of that station were logged as the feed's, although the head's receiver knew better.

**Cause.** Each receiver chose its stream alone.

**Fix.** A feed's receivers [tell each other](bug-369-lone-packet-at-the-head.md) which they follow. One that has yet to choose takes that, and one that has chosen another, later, fails and is started again. A standby is cold until it has been told, or for 1.5 s.

**Test.** `tests/bugs/736_*.py`.

**Cost.** A standby must see the same sender's address as the head. To turn to another digitiser, change the command: one receiver that is started again keeps to the other's stream.

**Found by** an independent tester of the clients and connectors.
