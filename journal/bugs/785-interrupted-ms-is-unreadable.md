# 785: Ctrl-C to `tidelock ms` left the whole Measurement Set unreadable

**Cause.** The signal ended it in the middle of a flush, which rewrites several files in turn.

**Fix.** SIGINT, SIGTERM and SIGHUP take effect only between two integrations. casacore has no atomic flush, so after SIGKILL, a power cut or a full disk the set may still have to be written again from the run.

**Test.** `radio/tests/system/correlator/interrupted_ms_is_readable.py`, which was seen to fail without the fix.

**Found by** an independent tester of the clients.
