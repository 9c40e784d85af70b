# 2202: A recording that is lengthened takes the room that another has claimed

**How it showed.** On disks of 600 MiB, one recording is to have 10 MiB, and a later one retains 300. Both fit. The first is submitted again while it runs, with `--rounds` for 450 MiB. It takes all that, and the second fills the disks at 147 MiB, short of its retention, and takes no more input. If the first is stopped before that submission, the second keeps its room.

**Promise.** docs/sizing.md: a recording "gets only what is left when you submit it". The same page gives the room to "the one that began first", so the two sentences disagree here.

**Cause.** Since the fix of [1681](1681-another-rate-forfeits-a-claim.md), any submission that finds a run under way keeps its `under_way_since`, even one that enlarges its claim. By the code a longer `--retain` does the same.

**Fix.** A submission that raises what a run keeps, the lesser of `--rounds` and `--retain`, puts it last.

**Cost.** It loses its place for the room that it had before, too. To rank only the increase as new would take two claims for one run.

**Test.** `tests/system/disks/lengthened_recording_leaves_another_its_room.py`.

**Found by** a tester of the core.

**Ended by a rule.** [Room is promised at submission](../recovery/room-is-promised.md), so this submission is now refused. The test is in `tests/sim/logs/promised_room_test.cpp`.
