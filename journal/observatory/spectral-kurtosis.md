# Flagging by spectral kurtosis

**The problem.** Interference went into the sums unless it saturated, or a user wrote a stage.

| option | why not, or why |
|---|---|
| A stage after each filter bank | Two more processes for each input, and it would rule out time slices and long cells. |
| Judge each cell alone | With 16 spectra the estimator's deviation is 0.45, so even a pure carrier is only 2 sigmas from noise. |
| Hold 256 spectra back, and judge them together | It delays everything after it by 15 cells. |
| **In the filter bank, judge each cell with the 15 before it** | No delay. A burst costs 16 cells, as it would in a block. A carrier gets through for the first few cells after it comes on. |

Only the last was built. The moments are integers, so the sliding sums never drift, and a stage that starts late has the same bits after 16 cells.

The estimator is skewed, so equal limits on both sides would flag noise above and miss carriers below. They are those of a gamma variable with the same skewness.
At 4 sigmas that flags 0.05% of plain noise, where a normal variable would give 0.006%: the true tails are heavier still, and neighbouring spectra overlap.

It adds 1.7 µs to a filter bank's 2.0 for a 4 KB frame, on a busy Zen 5. It is off by default, since a bright pulse is just what it takes out.
