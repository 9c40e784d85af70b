# 1521: After a rack's outage, a coordinator that was cut off did not give way

**How it showed.** Two machines were cut off for 2 s, and came back. Three seconds later the coordinator was. It kept its role for 2 s, and then took two sound machines for dead.

**Cause.** A silence counts as jitter if it is shorter than the patience. But a machine's return doubles the patience first, so the outage counted, and no machine was late for seconds afterwards.

**Fix.** The silence of a machine that was written off is no jitter.

**Cost.** None.

**Test.** `Roll.AnOutageThatHasEndedLetsNobodyBeLater`.

**Found by** the simulator, with `--confined`.
