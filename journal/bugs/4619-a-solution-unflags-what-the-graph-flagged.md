# 4619: A solution for `all` took the graph's own flags away

**Kind.** Wrong answer, found by a trial.

**How it showed.** `recorrelate --orders` brought a broken antenna and a transmitter back as good data.

**Cause.** The file's values overwrote the graph's gains of 0.

**Fix.** In a replay, those are put back after the file's.

**Cost.** If the operator lifted such a flag during the night, and the file has a gain for it, it stays for the whole replay. A filter bank has no room for both a first flag and a fixed gain, and to leave the gain free would use the night's in silence. `replay --graph` can state other flags.

**Test.** `next_run_test.cpp`.
