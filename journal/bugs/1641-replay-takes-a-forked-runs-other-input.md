# 1641: A replay of a run that has forked is audited, and computed again, from the other history's input

**How it showed.** A run is replayed in one history, which then becomes the fork. Once the fork has been deleted, as `recover` advises, the replay's audit says `different`. One rotten round fails it as not deterministic. If its output is erased, `read` exits 0 with other bytes than were saved, under a clean status. If etcd's snapshot knew the feed's epoch, as in [1200](1200-forced-seal-replaced-acknowledged-rounds.md), the audit says `different` even while the fork is there.

**Promise.** Saved rounds are never changed, and the audit of a sound run never says `different`.

**Cause.** `other_history` asks only whether the lender's `seen` includes the replay's `lender_stamp`. `overrule` adds all that a deleted fork had seen, and in the second case both histories have that stamp. Guests go by the host's `rivals` too ([1271](1271-guests-failed-after-a-harmless-restore.md)), and replays do not.

**Fix.** A re-run reads only input that was acknowledged at its submission. So it notes the ends of its lender's epochs then, as a guest does. It counts as another history's if a later `seal --accept-loss` cut a feed short of what it read, or if the lender has a fork with other bytes that it may have read, and an epoch that ended before its last input. To refuse on any fork, as for a guest, would bar replays of the rounds that both histories share.

**Cost.** A replay of the surviving history is refused too if both had its stamp. It can be made again under a new name. Replays that an earlier release made have no noted ends, so only forks count for them.

**Test.** `tests/system/recovery/replay_of_a_forked_run_keeps_its_bytes.py`.

**Found by** a tester of the operator's tools.
