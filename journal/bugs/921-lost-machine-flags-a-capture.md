# 921: a lost machine had a recording flagged, if `receive --pcap` or `vdif` read it

**Cause.** As in [730](730-vdif-recording-is-flagged.md), the new source passed over what the log had without a sign, and the attendant took its antenna for silent.

**Fix.** These two also tell their agent how far they have got.

**Test.** `radio/tests/system/attendant/lost_machine_flags_no_capture.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients and connectors.
