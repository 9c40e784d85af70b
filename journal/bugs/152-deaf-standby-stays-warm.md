# 152: a standby that got no packets stayed warm

A drain of the head then killed the one good receiver.

**Cause.** Only a later packet made an outage, and so only a later packet made a receiver cold.

**Fix.** A receiver with no packet for 0.4 s says `standby: deaf`. After 10 s of that beside a head that is supplied, status lists it, and other machines are tried in turn.
A source that has said nothing yet is not warm if the same command at the head does speak, and nor is one that is stopped.

**Test.** `tests/system/sources/standby_without_packets_goes_cold.py`.

**Found by** the review that listed the known bugs at c29404f.
