# 4109: A capture that stood still for 3 s was logged as flags

**Found** by a trial. `receive --pcap` was frozen, cut off or killed, and the 8 MiB that it had offered were flagged.

**Cause.** The collector forgot a capture that had gone, but not how far it had got. All below that was then denied by everybody who was left.

**Fix.** The furthest known sample is worked out anew when a capture goes, or its source is replaced. The feed then waits for the capture to be given again.

**Not taken.** To await a capture as a machine is would hold up the next file of a series for 10 s. So a second supplier that has later samples still gets the gap flagged.

**Test.** `Volunteers.WhatACaptureHadOfferedWhenItStoodStillIsNotFlagged`.
