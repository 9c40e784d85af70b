# 176: An output that was sealed in a recovery ignored its disks when they came back

The operator gave up an output's three machines with `seal --output --accept-loss`. They returned intact, but the output stayed cut off: `read` exited 0 with
nothing, and with `--retain` the run never computed again.

**Cause.** Only a feed's guessed end was noted as provisional.

**Fix.** An output's is too. When a machine reports more of that epoch, the segment grows to take those rounds in (`take_back_given_up`). If the output has
gone on in a later epoch meanwhile, or the run has met another history, it is computed again that far, and a plain `read` waits for that.

**Tests.** `tests/system/recovery/sealed_output_takes_returning_disks.py`, both modes.

**Cost.** None. It is the one case in which a sealed segment's end moves, and `cluster/invariants.cpp` allows just that.

**Found by** the review that listed the known bugs at c29404f.
