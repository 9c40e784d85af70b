# 4301: `switch` refused a guest that is no correlator, half way

**Kind.** The switch could never be finished, and two recordings were left logging. Found by a trial.

**Cause.** The old guest's start was taken from its own graph, which has none.

**Fix.** It is taken from what the guest noted of its host. That had been mended before this report was taken up.

**Test.** None in this repository has the command's side of it. The trial's own script now holds.
