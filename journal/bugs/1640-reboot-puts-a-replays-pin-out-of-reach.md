# 1640: After one reboot, a replay's output is no longer computed again from pinned input

**How it showed.** A replay is longer than a pin of the run that it repeats, which trims past the pin. One machine restarts. From then on a pinned round of the replay that loses every copy is called lost, though an audit of it says `identical`. So it is, with no restart, if all of the replay's output is erased at once.

**Promise.** Promise 2, and docs/audits.md: while a replay's input is there, "output that loses every copy is computed again".

**Cause.** A holder that is down makes the replay one to be mended ([1445](1445-replay-waits-for-absent-holders.md)). With nothing lost, `needed_end` is for ever, so `follow_lenders` moves the replay's feeds past the pin, and they never move back. This is what is left of [1502](1502-a-replays-pinned-output-is-not-made-again.md).

**Fix.** A replay notes which rounds its lender still has, pins included, by the same function as a guest. [1644](1644-oldest-retained-output-is-not-made-again.md) then gives it a start within them. That replaces the replay's own rule for its start.

**Cost.** None.

**Test.** `tests/system/archives/replays_pinned_output_is_made_again_after_a_reboot.py`.

**Found by** a tester of the operator's tools.
