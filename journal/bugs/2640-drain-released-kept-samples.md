# 2640: A drain released the only copy of kept samples

**Promise.** Nothing rests on a machine of which `drain` says that it can be switched off.

**Cause.** The run's needs had the samples that wait to be logged, of listed machines. Samples whose rounds were flagged are kept on a machine that is no longer listed, so nothing relied on it.

**Fix.** They are a need of their own, from the moment at which the machine begins to compare its samples with the log. `drain` moves all else, and then fails, naming them. They are not copied: they are few, and are gone with the run.
A machine that is down reports none, and is released as before.

**Test.** `Receiving.ADrainDoesNotReleaseTheOnlyCopyOfKeptSamples`.
