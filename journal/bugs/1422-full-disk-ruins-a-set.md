# 1422: a full disk aborts `ms`, and that or SIGKILL can ruin the whole set

**How it showed.** When its disk fills, `ms` dies of SIGABRT. Then, and after SIGKILL, a third or more of the sets cannot be opened ("mismatch in #row"), with all the integrations that they had. [785](785-interrupted-ms-is-unreadable.md) says to write such a set again, but with `--retain` its rounds may be gone.

**Promise.** Beyond the retention "the Measurement Sets are your copy" (docs/checklist.md), and a failure is exit code 1.

**Cause.** `MeasurementSet::note` rewrites the headers in place, one after the other, after each integration. Nothing makes sure of room first, or keeps the last sound headers. On a full disk the set's destructor throws too.

**Fix.** For each write the set swaps names with a stand-in, which has a copy of its headers and hard links to its data (`radio/ms/stand_in.hpp`). So the name always leads to a sound set. After a failure casacore is never asked to close it. It can still abort inside a flush, so `ms` also checks for room first.

**What else was considered.** To check for room alone does nothing for SIGKILL. To publish a copy after each write would leave the working folder behind at every Ctrl-C, and lose casacore's lock. casacore drops the dot that begins a relative path, so it is given a whole one.

**Cost.** About 80 links and copies for each integration: 310 small ones took 3.5 to 4.3 s on a busy host, and 1.4 to 1.6 s before. SIGKILL may leave a hidden `.NAME.writing`. NFS cannot swap names, and was at first written in place, which ruined 16 sets of 24. There the swap takes three steps, and a kill between them leaves the whole set as `NAME.moved`. That was tried with the call refused, and not on NFS itself. A file system with no hard links is still written in place.

**A power cut** could still spoil an open set, which was synced only when it was closed. Now whatever takes the name is synced first, and the swap is synced before the other copy is changed.
To sync every file twice for each integration took 16 s for 100 of them on a busy host, against 3 s with no syncs, so only the tables that change are synced.
We had thought that those were always the same three. The test showed that casacore rewrites the headers of all when it closes a set, so the last stand-in copies all.
`syncfs` would be one call, but would wait for the agents' logs on the same disk. The test checks the order of the calls, and cuts no power.

**Test.** `radio/tests/system/correlator/set_survives_a_full_disk.py`, and `radio/tests/system/correlator/open_set_is_synced_before_it_takes_the_name.py`.

**Found by** a tester of the clients and connectors.

**The syncs overlap.** A set of five integrations takes 692 of them, and one after another they made `ms` time out on a stalled disk. Eight threads now share them.
On a busy host, 32 sub-bands took 52 s against 72, side by side. Eight, in turn, took 27, 16, 5.6 and 4.5 s against 35, 26, 8.3 and 4.7, while the host grew quieter. One small set, with half the CPU stolen, took 1.2 to 1.7 s against 0.8 to 1.2.
`syncfs` would be one call, but waits for all that a recording writes to the same disk.
