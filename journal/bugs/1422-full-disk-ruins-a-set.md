# 1422: a full disk aborts `ms`, and that or SIGKILL can ruin the whole set

**Open.** When its disk fills, `ms` dies of SIGABRT. Then, and after SIGKILL, a third or more of the sets cannot be opened ("mismatch in #row"), with all the integrations that they had. [785](785-interrupted-ms-is-unreadable.md) says to write such a set again, but with `--retain` its rounds may be gone.

**Promise.** Beyond the retention "the Measurement Sets are your copy" (docs/checklist.md), and a failure is exit code 1.

**Cause.** `MeasurementSet::note` rewrites the headers in place, one after the other, after each integration. Nothing makes sure of room first, or keeps the last sound headers. On a full disk the set's destructor throws too.

**Test.** `radio/tests/system/correlator/set_survives_a_full_disk.py`

**Found by** a tester of the clients and connectors.
