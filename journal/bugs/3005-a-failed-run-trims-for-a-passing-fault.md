# 3005: A failed run gave up its input for a second's lack of room

**Kind.** Loss of acknowledged input.

**Seen.** In `checker/promises/check moody --seed 762443`, a failed run had room for 18 hours. For one second three of six machines were away, and a fourth's disk was full. It trimmed 17,675 rounds that its graph had never read, and could not be resumed.

**Cause.** A failed run obeys its `--retain` once room is short. That went by one look, at the machines that were up.

**Fix.** Room must have been short without a break for 10 s, or for 10 minutes while a machine in service is away or has only just come back. A failed run counts as short 10 s sooner than others, so disks that really fill do not make its feeds wait. A new coordinator starts the count again.

| other way | why not |
|---|---|
| Never trim while a machine is away | One dead machine and full disks would stop the recording until somebody came. Another program's second of full disks would still lose the input. |
| One wait of a minute | A rack takes longer to boot, and the feeds would stand each time that the disks really filled. |

The first version waited again each time that the disks filled, so with one machine dead it stood for ten minutes over and over. A run that can no longer be resumed now trims at once.

**What it costs.** If the disks really fill while a machine is away, the feeds wait for up to ten minutes, on their receivers' bridge. A fault that lasts longer than these times is taken for lasting.

**Tests.** `AFailedRunKeepsAllThoughItsDisksAreFullForAMoment` and `OneFullAndOneAway`, in `promised_room_test.cpp`.
