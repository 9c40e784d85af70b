# 2300: A clock that is an hour early cannot be told from a recording that begins so

**How it showed.** One source keeps to real time, from between a minute and 12 hours before round 0, while the others have passed that.

| it is | and the run | so |
|---|---|---|
| a made-up recording, over 25 minutes early | was submitted in time for its start, which has passed | It is flagged. |
| a live digitiser, over 25 minutes early | was submitted late | The graph waits. |
| a live digitiser, less early | is any | The graph waits. |

**Promise.** A silent antenna is flagged, and a recording that begins early is not (docs/correlator.md).

**Cause.** Each row has a twin with the other kind of source, the same bytes at the same times, the same plan and the same UTC. The twin gets the right answer. This remains of [1963](1963-wrong-date-stalls-a-late-run.md) and [2301](2301-early-rehearsal-is-flagged.md).

**What was tried.** Both answers. To wait for all stalled [a real night](1546-wrong-date-is-never-flagged.md), and to flag by pace lost [a real recording](1691-slow-early-recording-is-flagged.md).
To hold the pipe up for a moment would show nothing, since a player catches up just as a socket's buffer does.

**Fix.** The user says which it is, and `SourcePace` is gone. A receiver is live. A command is a recording, and is waited for, unless it has `--live`: it then tells its agent of no progress before round 0. To wait is the default since it loses nothing.

**Test.** `radio/tests/system/attendant/hour_early_source_is_told_from_a_recording.py`

**Found by** the developer who fixed 1963.
