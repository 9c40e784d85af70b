# 505: the second file of a stream was logged in the wrong rounds

It exited 0, with the first seconds dropped and the rest acknowledged that much too early.

**Cause.** With no time of round 0, each file took its own first stamp for it.

**Fix.** That is refused once the feed has rounds. The message gives the stream's first stamp.

**Test.** `radio/tests/system/captures/second_capture_lands_in_its_own_rounds.py`, for both formats and `feed --vdif`.

**Cost.** To resume such a file, its start has to be given.

**Found by** an independent tester of the sources.
