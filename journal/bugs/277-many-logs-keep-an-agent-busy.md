# 277: With a thousand logs, mending kept an agent from all else

With 1,024 logs and over 100 restarts, nothing was saved for 70 s after the last fault.

**Cause.** Each repair that ended led to a pass over all logs, and a pass over one log took the square of its segments.

**Fix.** A repair that ends only lets the next one start. The pass is linear, and a repair looks only at its own segment.

**Test.** `ManyLogs.CostNoMoreEachToMendThanAFew`. The original was seen twice on a loaded host and has no script, so it has not been run again.

**Found by** the review that listed the known bugs at c29404f.
