# 765: After 1,024 changes of coordinator within one epoch, a run forked without end

**Cause.** A plan remembers that many terms, and forgot the one in which its open tail was opened. It then seemed to have input beyond itself, and so did each fork that was made of it.

**Fix.** It forgets no term that it still names: for a tail, the last epoch that was written, a pin, a retention, its submission or its last service.

**Cost.** None. A disk that has been away for over 1,024 terms may still bring one needless fork, as before.

**Test.** `Reconcile.APlanStillCoversItselfAfterThousandsOfChangesOfCoordinator`, which was seen to fail without the fix. The script that found it takes ten minutes, and is not kept.

**Found by** an independent tester of recoveries.
