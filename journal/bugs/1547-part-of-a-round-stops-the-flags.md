# 1547: An antenna that returns for part of a round stops the flags, and the graph

**How it showed.** A dead antenna is being flagged. It sends six packets from within one round, and falls silent again. The flags stop at that round, and the graph still waits 25 s later.

**Promise.** The cluster flags an antenna that has been silent for `--flag-silent` (docs/correlator.md).

**Cause.** By the code, `Forwarder::first_held_back` keeps claiming the round, which never becomes whole, so the head takes no flags for it. The claim came with the fix of [1426](1426-patience-outlasts-the-trail.md).

**Fix.** A receiver gives up its claim to a round that stays unfinished for longer than its patience and a hand-over.

**Cost.** The samples of that one round are flagged.

**Test.** `radio/tests/system/attendant/antenna_that_returns_for_a_moment_is_flagged_again.py`

**Found by** a tester of the fixes to the sources.
