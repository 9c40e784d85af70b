# 927: a new attendant flagged a paused majority, if their earlier rounds had been trimmed

**Cause.** As in [988](988-new-attendant-after-invalid-frames.md), it could only guess.

**Fix.** That of 988.

**Test.** `radio/tests/system/attendant/trimmed_samples_do_not_pass_for_flags.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 917.

**Its set-up** once failed with "not trimmed", 4 times in 9 on busy cores. We blamed the trimming that stays behind a stride's record, but that is off at `--retain 0`.
The trim needs a checkpoint in the last half second that every node has taken, and a node that races takes none. The script sent those rounds slowly. But a receiver holds a second back
until the stream pauses, and, when we had waited for that, the control node, which is half a second ahead, had still raced past (4 in 22). It now leads every node, from a second before: 20 of 20.
