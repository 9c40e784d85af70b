# 523: the lost output of a replay that had ended was never computed again

**How it showed.** One round was damaged on every disk. `read` exited 1 for good, though the run that was repeated was whole.

**Cause.** A replay that has ended holds no input, so it was denied every start.

**Fix.** While one has lost rounds, the run that it repeats is opened. If that still has the input, the replay holds it again, and is mended like any run (`can_borrow`). If not, the rounds stay lost, and status says so.

**Test.** `tests/system/archives/replays_output_is_made_again.py`.

**Cost.** While it is mended, the run that it repeats cannot be deleted.

**Found by** an independent tester of the operator's tools.
