# 1321: A guest could not be audited within a pin of its host

The audit was refused, with the advice to try within a pin.

**Cause.** The pin kept the input since the host's checkpoint before the span. A guest's graph is deeper than a recording, so its own is earlier.

**Fix.** A pin of the host reaches back to the checkpoint of each guest that is open, and has rounds in the span.

**Cost.** Up to a stride of the guest more input for each pin. A guest that has been closed is not looked at: pin the guest itself.

**Test.** `tests/system/sources/guest_is_audited_within_its_hosts_pin.py`.

**Found by** a tester of the operator's tools.
