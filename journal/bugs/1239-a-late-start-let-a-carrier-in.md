# 1239: a late start let a carrier past the kurtosis flagger

**Found by** a tester of the correlator.

**How it showed.** The first integration of `recorrelate --from` had a carrier at 9 sigmas that the run had flagged.

**Cause.** A stage that started inside an integration was idle until the next. So the rounds that were meant to fill the flagger's window held only flags.

**Fix.** `Schedule::at` gives the scan of the round's integration, wherever the stage started.

**Cost.** A filter bank that starts inside an integration now transforms those rounds, where it only flagged them. So the first rounds of a late start have other bytes than earlier stages gave.

**Test.** `radio/tests/system/correlator/times_and_frequencies_test.py`.
