# 2401: An absurd period of checkpoints made a node overrun its links

**How it showed.** One run of `tamper_fuzz` in twelve ended at `held <= place_.bound()`. A node had taken a step of 32 rounds with input for two.

**Cause.** A forged directive gave a period near 2^64. Rounding up to its next multiple wrapped round, so the next cut lay in the past, and the distance to it passed for a long step.

**Wrong guesses.** A forged plan's `passed`, and a forged credit. A trace of the ring's counters showed that both were sound.

**Fix.** The node takes no period for longer than `kForever`.

**Cost.** One comparison in a turn.

**Test.** `Failover.ANodeKeepsToItsBoundsWhateverPeriodItIsToCutAt`.

**Found by** the fuzzer.
