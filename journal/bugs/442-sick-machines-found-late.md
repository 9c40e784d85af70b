# 442: a sick machine was set aside late, or taken back too soon

**How it showed.** The fix of [326](326-agents-of-a-copy-call-the-original.md) has an agent wait for a pulse before it reports. With that wait the simulator's draws fell otherwise, and cases of `OneSick` missed their limits,
so the simulator's agents were made to leave it out. The wait was never the cause: over other draws, `Loss` failed 11 times in 100, and `LongStutterOnTheCoordinator` 4 times in 10.

**Causes and fixes.** The exception is gone, and the limits are as they were.

- A slow path counts only if it fills a link, which was reckoned from the nodes' rate at that instant. While they wait for a lost packet that is nothing, so the guilt of a lossy machine rose and fell for up to 3.5 s.
  A full link is now remembered for 250 ms (`coordinator/nodes/suspects`).
- A lossy machine may first be found by its silence. It then rested for one second, in which often none of its 40 reports was hit. If its agent has not stood still, it now rests for four (`coordinator/health/stragglers`).
- A stuttering coordinator was deposed, and came back at once. With no nodes left nobody could accuse it, and it was given logs. Its successor now has it rest like any machine that fell silent.
- An agent claimed to hear a new coordinator from the moment when it read that one's name in etcd, so a machine that was cut off one way was taken back. It now takes a directive, and no machine that is down
  comes back without one. Nor do its complaints make the coordinator hand over (`coordinator/health/failure_detector`, `coordinator/health/partitions`).

The crash of the `Housekeeping` tests was their own. They made a feed's client before the run had logs, which no command does.

**Tests.** `OneSickByChance` and `OneThatHearsNothingIsNotTakenBackByANewCoordinator`, in `tests/sim/failover/stragglers_test.cpp`. They take the place of the script that turned the wait on.

**Cost.** After a break in its network of 0.1 to 0.5 s, a machine is out for 4 s and not 1. A coordinator that was deposed for its silence is out for a second longer.

**Found by** the simulator, and the review of changed tests.
