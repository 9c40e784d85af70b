# 1661: After any power cut, a later fork bars a replay of rounds that both versions share

**How it showed.** A recording has a harmless power cut at round 500. Its rounds up to 800 are replayed. Later it forks at round 1,000. The replay's audit is then refused, and a round of it that loses every copy is called lost, though both versions have its input.

**Promise.** Promise 2, and docs/audits.md: a replay can be audited, and its output is computed again, while the run that it repeats is there.

**Cause.** Once there is a fork, `may_have_replaced_input` takes any end of an epoch before the replay's last input for the place of the fork, also one that the replay had noted at its submission. It came with the fix of [1641](1641-replay-takes-a-forked-runs-other-input.md).

**Fix.** An end that the re-run had noted at its submission is not taken for the place of a fork.

**Cost.** None.

**Test.** `tests/system/recovery/replay_of_shared_rounds_outlasts_a_fork.py`.

**Found by** a tester of the fixes.
