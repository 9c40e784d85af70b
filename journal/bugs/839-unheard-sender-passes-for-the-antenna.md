# 839: Another sender that gives the feed's station is logged, if it was never heard beside the feed's own

**Symptom.** A receiver starts while its antenna is silent, and hears only a sender that gives the same station: that one's samples are logged. Give each digitiser a station of its own, or name it with `--sender`.

**Why no guess can be right.** Its packets are, byte for byte, those that the true digitiser would send if it came back under a new address. So any rule either logs the one or refuses the other.
To enforce the address was tried, and undone, since it lost whole antennas ([831](831-standby-sees-another-address.md), [838](838-new-address-is-refused.md)). A sender that is heard beside the feed's own is [barred](801-new-standby-takes-another-sender.md).

**Fix.** Now [a stream is declared](../observatory/declared-streams.md), so the user says which of the two it is. A capture of one stream is still taken as it is given.

**Test.** `radio/tests/system/packets/unheard_sender_does_not_pass_for_the_antenna.py`. `radio/tests/system/packets/what_a_receiver_cannot_know.py` shows what is left.

**Found by** its author, while fixing 801.
