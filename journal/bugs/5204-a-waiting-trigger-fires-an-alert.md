# 5204: The trigger of a guest that is still to begin fires an alert

**Open.** No fix has been tried.

**How it shows.** A guest begins in an hour, and is given its trigger. After a minute `TidelockStalled` fires for the trigger's run.

**Cause.** `waits_to_begin` in `src/watch/metrics.cpp` knows only guests. A trigger's rounds stand while those that it watches do.

**Found by** a trial.
