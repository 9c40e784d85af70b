# 1102: A head that had only paused ended the one receiver that had the samples

The test of [954](954-second-change-gets-no-time.md) once flagged 13,706 rounds on a busy host, and that could not be repeated. We first guessed at a pause of the whole host, which no receiver outlasts.
So the test was run ten times with one pause each, at times from 1 s to 58 s after the first change of command.

| what paused | when | rounds flagged, at 500 a second |
|---|---|---|
| the head's machine, for 1 s | 1, 4 and 29 s: the new command was not listening yet | 4,195; 3,591; 5,783 |
| the head's machine, for 1 s | 10, 24 and 58 s | none |
| the whole host, for 3 s | 3, 28 and 54 s | none |
| the whole host, for 20 s | 20 s | 4,812 |

**Cause.** A head that is taken for dead goes to its standby, however cold that is. The next plan had no place for the old head's machine, so on waking its agent ended the receiver, with all that it held.

**Fix.** The seal makes that machine the feed's reserve, until the next head gets samples. If it wakes, it stands by, and the head goes back to it as to any standby that has the next rounds.
A receiver that says nothing cannot tell what it has, so the head goes back to one that has supplied the feed if its own never has. We first went by their ages, which failed on a busy host.
A standby with an old command is not ended while it has what the log lacks.

**The first fix lost samples itself.** It also kept an old receiver that had just handed over because its 30 s were up. The head followed its node back there, was overdue again, and went to and fro until that receiver was ended under it.
The test of [985](985-change-to-a-mute-receiver.md) flagged about 1,700 rounds in 4 of 24 runs on a busy host. Such a receiver now goes at once, as before, and no head follows its node to an old command.

**What remains.** A new receiver that flags the time between before the old machine wakes has settled those rounds. `receive` waits 1.5 s for that, and only once it gets packets itself.

**Test.** `tests/system/sources/paused_head_keeps_its_samples.py`. Without the fix its two cases flagged 10,439 and 10,423 rounds.

**Found by** a run of all tests at once.
