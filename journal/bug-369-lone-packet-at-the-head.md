# 369: a few packets that only the standby got are logged as flags

**Open.** The head's machine loses under 1 packet in 100, and under 10 ms on end, which the standby gets. Run `receive` yourself on a host that loses none; the flags are counted in `status`, and never pass for samples.

**Cause.** A standby writes nothing, so its samples reach the log only if the head moves to it.

**Tried.** [363](bug-363-head-that-loses-packets.md) and [600](bug-600-lossy-standby-is-not-used.md) move the head for any greater loss. To do so for each packet would cost two epochs a packet, which hundreds of feeds could not bear; that was reckoned, and not measured.
The fix that is left to try is to let a standby write the rounds at which the head's receiver waits.

**Test.** `tests/bugs/369_*.py`.

**Found by** its author, while fixing 363.
