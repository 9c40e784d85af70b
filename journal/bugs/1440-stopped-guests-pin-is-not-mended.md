# 1440: A stopped guest's pinned output is not computed again once its host has trimmed past the guest's end

**How it showed.** If a pinned round then loses every copy, `read`, `audit` and `export` call it lost, though the pin has kept its checkpoint and its input. Every guest of a recording with `--retain` gets into that state after it ends.

**Promise.** docs/audits.md: output within a pin "that loses every copy is computed again from that checkpoint". Promise 2.

**Cause.** `CutKeeper::assess` adds the pins' starts only if the part has a usable checkpoint of its own, and `Recomputation::steer` needs one in every part. The guest's last is unusable, since the input after it is trimmed.

**Fix.** A run that has ended needs no checkpoint to go on from. Any start will do to mend it, a pin's too.

**Cost.** None.

**Test.** `tests/system/archives/stopped_guests_pinned_output_is_made_again.py`.

**Found by** a tester of the operator's tools.
