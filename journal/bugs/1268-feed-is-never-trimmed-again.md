# 1268: A feed was never trimmed again if its head restarted after its sender had finished

**How it showed.** With `--retain 100`, all of a recording stayed on the disks, also after the run's end.

**Cause.** A feed is trimmed only as far as its writer has heard it acknowledged. Only the head's memory had that round, and a writer that has finished tells a new head nothing.

**Fix.** The coordinator remembers it too. And no writer has more than its window unacknowledged, which gives a bound that needs no memory.

**Cost.** If the head and the coordinator both restart, a finished feed keeps its last 32 MiB, which is less than one file.

**Test.** `tests/system/disks/finished_feed_is_trimmed_after_its_head_restarts.py`.

**Found by** the review that listed the known bugs at 5a247431.
