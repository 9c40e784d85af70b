# 4523: A DADA dump lacked two keys that dspsr needs

**Kind.** Unusable file, found by a trial.

**How it showed.** Its header had no TELESCOPE and no SOURCE.

**Cause.** They were never written.

**Fix.** TELESCOPE is the graph's, or `unknown`. SOURCE is `unknown`, since a recording does not know the field. dspsr itself was not run.

**Test.** `next_run_test.cpp`.
