# 5001: An idle machine with a slow network stopped a run's checkpoints for good

**How it showed.** A node with 16 MiB of state had left a machine whose network was slow. Once that machine was tried again, no checkpoint was saved, so nothing was trimmed and the disks filled.

**Cause.** A large snapshot goes to its node's home, to be there before the node. That copy took the place of the usual keeper's, and so had no stand-in. Each cut was let go before its copy had arrived.

**Fix.** The home's copy is an extra one, and the usual keepers are always asked.

**Cost.** One more copy in memory of each large snapshot, while its node is away from a home that takes work. It was not timed.

**Not chosen.** To ask the others only once the home is late. That is forgotten after a minute, and the checkpoints would then stand again.

**Wrong guess.** At 200 KiB/s into the home, the simulated test passed without the fix. It fails at 2 MiB/s for the whole card.

**Left.** A node that stays on such a machine, since its frames still fit, stops the checkpoints too.

**Test.** `LargeState.ASlowHomeHoldsUpNoCheckpointOfANodeThatHasLeftIt`, seen to fail without the fix.

**Found by** a trial.
