# 323: Two more ways for a guessed end to bar a run though every disk was back

The disks that returned had sealed the feed by themselves, or had been there for an earlier guess.

**Cause.** A guess was [taken back](177-guessed-end-never-cleared.md) only for a disk whose plan still had that epoch as its tail.

**Fix.** It is also cleared by a version that has sealed the epoch without guessing, and when every disk is back, all rounds can be read, and no disk has more (`confirm_guesses`).

**Tests.** `Wings.AnEndThatWasGuessed*` in tests/sim/recovery/what_versions_keep_test.cpp.

**Found by** a fuzzer that feeds several histories.
