# 1205: A refused `pin` of a guest removed the pin that was there

The operator had let a pin's input go on the host. The same `pin` command was then refused, and the guest's pinned outputs were deleted.

**Cause.** When the host refused the second request, the client undid the first, even if that had made nothing.

**Fix.** There is one request, and no rollback ([1204](1204-guests-pins-share-a-name.md)). Unpinning the host's pin marks the guest's, or the coordinator would derive it again. While the input is there, the same `pin` holds it again.

**Cost.** None.

**Test.** `tests/system/sources/refused_pin_of_a_guest_changes_nothing.py`.

**Found by** a tester of the operator's tools.
