# 2760: A trunk refused long messages of packed frames

**Kind.** Hang, with no fault, in any scheduled run whose links hold a quarter of a second. It was in no release.

**Cause.** Packing bounded a message's frames by the usual batch of 128 KB. At the same time deep links were given batches of up to four times that.
Each change passed its tests alone. The reader closed the connection, and the writer sent the same message on the next.

**Fix.** The bound is the link's own, which no setting of either end can change.

**Test.** `Credits.PackedFramesAreTakenInTheLongestMessages`.
