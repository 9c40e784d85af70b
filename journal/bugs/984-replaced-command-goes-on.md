# 984: a command that was replaced before it had printed went on, and its frames were logged

**Cause.** The first fix of 924 took it for a receiver that says nothing of its warmth.

**Fix.** At the head, only one that has supplied the feed counts as such. Nothing that an outdated command prints is logged.

**Test.** `tests/system/sources/replaced_command_prints_nothing_into_the_feed.py`, which its finder saw fail without the fix.

**Found by** an independent tester, who attacked the fix of 924.
