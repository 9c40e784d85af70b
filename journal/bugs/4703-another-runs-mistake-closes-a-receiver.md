# 4703: Another run's mistyped option closed a sound receiver

**Seen.** While a feed waited, a second run's receiver of the same feed name failed on a mistyped option. The first was closed in its favour, and nobody listened.

**Cause.** Any failure was taken for a clash of ports.

**Fix.** Only one that says `Address already in use` is.

**Left.** That goes by the receiver's last line. If a third program has the rival's port, the first still gives way.

**Test.** `AnotherRunsMistakeClosesNoReceiverOfAFeedThatWaits`, in `tests/sim/failover/receivers_test.cpp`.

**Found by** a trial.
