# 1206: `feed --vdif` acknowledged a file of which it had logged nothing

**Found by** a review of the clients.

**Symptom.** The later of two files was fed first, which flagged the rounds of the earlier. The earlier then printed `acked 2000` and exited 0.

**Cause.** `feed` goes on past rounds that the log has as flags, so that a live antenna can return from a silence. It did not ask whether it had samples for them, and printed the next head's greeting as an acknowledgement.

**Fix.** It notes each round for which it passes over samples. `acked` stops at the first, and the exit code is 1. Frames that come after their gap was flagged, as when files are joined in the wrong order, give exit code 1 too.

To fail at once would be simpler, but would lose the rest of the night for an antenna that returns a moment behind its flags ([252](252-feed-vdif-dies.md)). For the same reason one round is excused: the one that a live stream left unfinished when it fell silent. It cannot be sent, since its rest may still come.

**Cost.** A sender that keeps its frames until they are acknowledged must be started again with `--from`, after such a loss.

**Test.** `radio/tests/system/vdif/feed_vouches_only_for_what_it_logs.py`, and `Vdif.AndThenNobodyVouchesForTheRecording`.
