# 1340: A seal took in rounds that only one rack had

Of three racks one was full, and the one with the feed's head was lost. The seal copied the last rounds to a second machine of the third rack, and they counted as acknowledged from then on.

**Cause.** `LogSteering::spread` asked for no more holders than there were machines with room, wherever those stood.

**Fix.** It asks the survey whether the holders outlast each rack, and waits until they do. `seal --accept-loss` does not wait.

**Wrong guesses.** The first tests restarted the head, or let every member learn the commit mark. The seal then has no proof, or no rounds to spread.

**Cost.** Such a log stays closed until a second rack has room. It could acknowledge nothing before then anyway.

**Test.** `InRacks.ASealTakesInNoRoundsThatOnlyOneHasRoomFor`, which fails without the fix. It was not shown on real processes.

**Found by** a review of the code, beside [1203](1203-all-copies-end-in-one-rack.md).
