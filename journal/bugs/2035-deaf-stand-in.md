# 2035: A deaf receiver is not replaced while its feed waits

**Found by** a tester of the fix of [1965](1965-feed-that-waits-loses-the-sky.md), before that was released.

**How it showed.** The machine that was chosen in the head's place got no packets, and no other was tried.

**Cause.** It was replaced only if it went down.

**Fix.** While none hears anything, the others are tried in turn. One that is deaf and holds nothing loses its place, so they do not pile up.

**Cost.** 10 s of samples for each machine that is deaf. The receiver of a silent antenna moves as often.

**Test.** `tests/system/sources/deaf_stand_in_is_replaced.py`.
