# 177: a guessed end barred a run though every disk was back

One of two feeds was closed while the other went on. After a recovery its end was guessed with `seal --accept-loss`. The missing disks returned, and the run still took no input.

**Cause.** Their version might have more of one feed, and the plan had more of the other, so it became a fork. That showed the end, was found redundant, and was deleted.

**Fix.** A version from the plan's own past is no second history. The feeds of which it may have more are sealed again, with its disks, and the others stay as they are (`extend_feeds`).
So its later rounds are added too, where before they stayed in a fork. And a redundant fork that has shown a guessed end now clears the guess.

**Test.** `AGuessedEnd` in tests/sim/recovery/what_versions_keep_test.cpp, and tests/system/recovery/guessed_end_is_cleared_when_disks_return.py.

**Found by** the review that listed the known bugs at c29404f.
