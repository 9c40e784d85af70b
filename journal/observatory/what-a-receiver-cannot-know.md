# What a receiver cannot know

The documents state several losses and wrong answers as limits. `radio/tests/system/packets/what_a_receiver_cannot_know.py` shows each on the real program, at 50 packets a second.

## The same packets, and opposite answers

Each of these inputs is, byte for byte and at the same times, that of two different nights. Whatever a receiver logs for it is wrong on one of them, and a log takes nothing back.

| case | what is sent | what is logged | right if | wrong if |
|---|---|---|---|---|
| `false_jump` | Second 0, then 50 to 52, then 4, with `--hold 4`. | 0, flags, 50 to 52. Second 4 is lost. | The clock was put right, and then slipped. | The jump was false. |
| `ahead_of_utc` | Second 0, which agrees with the host's clock, then 50 to 55, then 7. | 0, flags, 7. Six seconds are lost. | The digitiser's clock [went wrong](../bugs/260-stamps-that-jump-ahead.md). | It was put right, and the host's is slow. |

Waiting settles a doubt only if later packets can differ, as they do after [a step back](../bugs/1477-step-back-costs-later-packets.md) or at [a wrong rate](../bugs/1550-short-pipe-of-half-the-rate-succeeds.md).
A jump gets such a trial, but a false one can outlast any that fits in memory. A larger `--hold` does not lengthen it beyond 5 s, since the whole graph waits meanwhile.
In a capture, a jump from which the stream comes back is also what files in the wrong order look like, and gives exit code 1.

A right clock on the host settles `ahead_of_utc`.
Where one answer is flags and the other may be samples that are wrong, a receiver that has seen a contradiction gives flags.

## Samples that nobody can reach

**`death`.** A receiver with no standby is killed with second 1 unread, and the next flags it. A unicast packet reaches one host, and is never sent again, so there was no other copy.
A standby by default would not help: it would hear nothing. The same holds for a second failure before the next standby listens. A group that is hidden in a shell variable needs `standby = true`, since nobody has promised that such a command can run twice.

**`cut_off`.** A receiver is stopped with second 0 unread, for longer than `--hold` and `--flag-silent`. That second is flagged, and its samples are kept for `read --kept`. To the cluster it is the same as a dead one, for which the graph must not wait for ever,
and every other antenna would lose samples once the disks were full. `--flag-silent 0` makes the other choice.

## What could be fixed after all

A late antenna [no longer adds flags of its own](../bugs/735-late-antenna-never-returns.md), and a damaged stamp near a recording's end [is left out](../bugs/610-vdif-stray-65-ahead.md) if any frame follows it.
If none does, it is logged only on the word of `--until`, also from a source. A stranger is left out, since [a live stream names its senders](proven-streams.md#whose-packets).
