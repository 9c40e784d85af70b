# 156: `feed` as a standby was called warm

The head's machine was killed. Samples vanished, and later ones lay under earlier rounds.

**Cause.** `feed` numbers its frames from `--from`, so it cannot stand by. It did not say so, and a source that says nothing is trusted.

**Fix.** It says `standby: unable`. Status then names no standby, no head waits for it, and when the head comes to its machine it is started again, from the log's end.
A stream with no time stamps cannot be placed after any gap; `receive` is for those that must be.

**Test.** `tests/system/sources/feed_as_standby_is_never_warm.py`.

**Found by** the review that listed the known bugs at c29404f.
