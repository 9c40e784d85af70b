# 4102: A receiver that was cut off deleted its samples when the run was done

**Seen.** A `receive` started by hand was cut off from the machines for a run's last 17 s, which were flagged. It then removed its folder, and exited 0.

**Cause.** A run that was done was taken to have all samples, whether or not they had been compared with its log.

**Fix.** Samples that have not been compared stay, and are named. See [When samples may go](../observatory/when-samples-may-go.md).

**Cost.** One that cannot read the log waits 3 s, and leaves a folder that may have nothing new. If `tidelock run` has ended by then, it goes by the feed's count of flags.

**Test.** The case `done` of `tests/system/sources/receivers_started_by_hand_flag_nothing_that_another_holds.py`.

**Found by** a trial.
