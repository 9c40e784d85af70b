# 1600: A later recording takes the room that the first has claimed

**How it showed.** With no fault, a recording retains 300 MiB on disks of 600. Before it has that much, a second is submitted, to record 450 MiB. That takes all it wants. The first fills the disks short of its retention, never trims, and takes no more input. A second with no last round gives way, as it should.

**Promise.** docs/sizing.md: a recording that fits claims its room, and a later one "gets only what is left when you submit it".

**Cause.** `claims_of` judges whether each recording fits by the free bytes alone, without the claims of earlier ones. `RoomAccount::left_for_others` then lets any that fits leave nothing.

**Fix.** Runs are steered in the order in which their schedules began. A recording's feeds leave free what the earlier ones need in order to end, or to free a file. So do its outputs, less the input that computing them will free.

**Not chosen.** To count the later one as not fitting would also have stopped its outputs and checkpoints, and so kept it from freeing its own input.

**Cost.** The later recording stops sooner. Its room for checkpoints is still taken without asking.

**Test.** `tests/system/disks/later_recording_leaves_the_first_its_room.py`.

**Found by** a tester of the core.

**Ended by a rule.** [Room is promised at submission](../recovery/room-is-promised.md), so this submission is now refused. The test is in `tests/sim/logs/promised_room_test.cpp`.

**It came back through a new head.** On a busy host the case `output` once left the first recording 358 MiB of the 364 that it needs. A head opened with no limit, and took its writer's whole window of 32 MiB before the first directive came. Freezing a machine did not show that; restarting an agent did, with exactly 1,024 rounds of 32 KiB. Now a limit that is within a window, and is for other runs' sake, goes to every machine, also while the log is closed, and a head opens with it. To start every head with a limit would have made every failover wait for a directive. The case `restarts` tests it.
