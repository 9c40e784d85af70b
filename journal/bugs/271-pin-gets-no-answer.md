# 271: a command got no answer

**Showed.** `tidelock_sim --analysts --seed 92003062` at c29404f.

**Cause.** A pin waits until its run has started. This run had not, and could not, since the recovery lacked two disks.

**Fix.** Such a pin is refused, with that reason. The seed passes at c29404f with this change alone.

**Test.** `APinOfARunThatCannotStartIsRefused` in tests/sim/recovery/after_etcd_is_lost_test.cpp.

**Found by** the review that listed the known bugs at c29404f.
