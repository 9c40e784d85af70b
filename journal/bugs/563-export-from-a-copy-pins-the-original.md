# 563: an export from a copy of etcd put pins on the original's run

**Cause.** An export's pin was asked for without waiting for the coordinator's pulse, as [other orders](522-order-to-a-copy-of-etcd.md) do.

**Fix.** It waits too, for ten seconds, and otherwise goes on with no pin (`cli/archive/leased_pin.hpp`).

**Test.** `tests/system/copies/export_from_a_copy_pins_nothing_in_the_original.py`.

**Found by** an independent tester, attacking the fix of 522.
