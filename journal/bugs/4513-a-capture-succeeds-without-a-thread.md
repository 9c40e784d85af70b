# 4513: A capture succeeded without one of its threads

**Symptom.** One thread of a board could not be read. `receive --pcap` flagged it, and exited 0.

**Cause.** Unreadable packets counted only four in a row, and the other threads' lay between them.

**Fix.** A row is broken only by as many sound packets as the feed has lanes. So a board's capture with much junk beside real losses may now be said to have packets that cannot be read.

**Test.** `radio/tests/unit/boards_test.cpp`, `OneThatCannotBeReadIsAnOmissionOfItsCapture`.

**Found by** a trial.
