# 4520: A delay's rate faded spectra that were made already

**Kind.** Wrong answer, found by a trial.

**How it showed.** A steady 1,210 ns was refused, and a rate that got there within the graph's days was taken.

**Cause.** Only the first round's delays were checked, and such a filter bank has no ring to outgrow.

**Fix.** The delays are checked at both ends of the graph's days. So is an ordered rate.

**Test.** `bands_test.py`.
