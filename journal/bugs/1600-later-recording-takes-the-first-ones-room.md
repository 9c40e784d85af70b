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

**It came back through a new head.** On a busy host the case `output` once left the first recording 358 MiB of the 364 that it needs. A head opened with no limit, and took its writer's whole window of 32 MiB before the first directive came. Freezing a machine did not show that; restarting an agent did, with exactly 1,024 rounds of 32 KiB. The first remedy sent a limit that was within a window to every machine, for the next head to open with. We thought that to hold every new head would slow failovers. The case `restarts` tests it.

**It came back on a starved host.** That case failed in 2 of 12 copies that shared four cores, and in two more a disk had lost part of the claim. We had guessed at an agent or a coordinator that had just started. Those were two of four holes, found by reading:

- A claim was only on the machines that had the recording's logs. A machine that returns joins those after some seconds, and until then its disk seemed free. Where a log usually has every machine, all now have its claim.
- The claim on a machine that gave no report was dropped, and with it the margin that keeps a claim from lapsing. It now stands.
- Claims were summed from the step before, so the first directive to a machine that had returned, or from a new coordinator, left nothing. They are now worked out first. A new coordinator gives no limits until it knows every recording's, or has waited 3 s.
- An agent that had just started had no limit for its heads or its repairs, and a directive for an older map is dropped. So the first remedy is gone: beside another recording, a new head takes nothing until it is given its limit, and a new agent repairs nothing until it is told what to leave.

**Cost.** A guest's, a replay's or a second recording's new head waits for one report and its answer. A recording that is the only one waits for nothing.

**Left.** While five machines or more are so reduced that a feed is in whole copies, one that returns has no claim until it joins. A new coordinator does not know that a claim had fitted, so it allows it 16 MiB of margin, not 128.

**Test.** `tests/sim/logs/claimed_room_test.cpp`, on uneven disks: 32 of 40 seeds failed before, and none after. On equal disks, with the later run already at its limit, all 40 had passed. We did not measure each of the four by itself.
