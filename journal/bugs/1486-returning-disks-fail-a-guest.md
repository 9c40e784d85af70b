# 1486: Disks that return after a forced seal fail the run's guests for good

A feed is sealed with `--accept-loss`, and is sent the same frames again, or nothing. Its machines return. A guest fails with "since a recovery, run g may have other input", and cannot be resumed.
Nobody ran `recover`, and the host has every byte that the guest read. It is new with the fix of [1200](1200-forced-seal-replaced-acknowledged-rounds.md).

**Promise.** A guest saves every round whatever fails, and fails only if its host no longer has its input.

**Cause.** The returning disk now makes a fork, or replaces the host's plan. `has_changed_history` fails a guest on either, without asking whether the rounds that it has read differ. The fork then deletes itself.

**Fix.** That of [1271](1271-guests-failed-after-a-harmless-restore.md), which also gives the cost.

**Test.** `AGuestsHost.WhoseForcedSealIsUndoneKeepsItsGuest`, and `tests/system/recovery/guest_outlives_disks_that_return_after_a_seal.py`.

**Found by** a tester of the core's fixes.
