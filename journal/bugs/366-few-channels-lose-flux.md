# 366: with 4 or 8 channels a baseline lost up to 9% of its flux

`correlator` only warned of it, though it promises to refuse a loss of over 2%.

**Cause.** The part of a delay that is under a sample was made up for by a phase, which is right only in the middle of a channel.

**Fix.** With `moving_window`, a filter bank shifts its window by that part too. `correlator` sets it wherever it used to warn.

**Test.** `radio/tests/system/correlator/fringe_test.py`, which now asks for the flux and not for the warning.

**Cost.** Such a graph works out its window in every round, and has other bits than it had. No other changes.

**Found by** the promise check, among the known limits.
