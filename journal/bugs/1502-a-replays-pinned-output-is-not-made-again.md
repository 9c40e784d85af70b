# 1502: A replay's output is not computed again from pinned input, if later input is trimmed

**How it showed.** A replay is longer than a pin of the run that it repeats, which trims past the pin. A round of the replay within the pin loses every copy, and is called lost, though an audit of those rounds has just said `identical`. A first loss is sometimes mended.

**Promise.** Promise 2, and docs/audits.md: while a replay's input is there, "output that loses every copy is computed again".

**Cause.** `follow_lenders` moves the replay's feeds to the end of the last gap in the lender's, past any pinned rounds, and `CutKeeper::recorded_starts` offers no start within those. This is what is left of bug 1441.

**Fix.** It asks for input only up to the last round that it has lost.

**Cost.** None. [1640](1640-reboot-puts-a-replays-pin-out-of-reach.md) is what it left.

**Test.** `tests/system/archives/replays_output_is_made_again_within_a_pin.py`.

**Found by** a tester of the operator's tools.
