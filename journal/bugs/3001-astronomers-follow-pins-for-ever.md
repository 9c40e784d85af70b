# 3001: `export --follow` with the astronomers' key pinned for ever

**Kind.** A missing guard, which could fill the disks. It was in no release.

**Cause.** The follower had no check of its own: a read-only key was refused at its first pin. The astronomers' key may pin, but not unpin, so the endless pin never moved.

**Fix.** It refuses any but the full key, before it pins.

**Test.** `trigger_test.py`.
