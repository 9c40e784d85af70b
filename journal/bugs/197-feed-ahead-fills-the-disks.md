# 197: A feed that got ahead filled the disks, and a run with `--retain` never moved again

With no room for outputs and checkpoints the graph could not read its input, so none could be trimmed.

**Cause.** A head took frames until a write failed.

**Fix.** With `--retain`, the coordinator tells each feed's head how far it may go: as far as leaves room on every member for the outputs and checkpoints, and
always a little beyond the graph (`coordinator/runs/feed_limits.hpp`). Status and `feed` say when that holds a feed back.

**Test.** `tests/system/disks/retained_run_goes_on_with_its_feed_ahead.py`.

**Cost.** On a disk that is nearly full, such a feed waits sooner: room stays free for the output of the input that is there, and for checkpoints.
A field more in a directive.

**Found by** the review that listed the known bugs at c29404f.
