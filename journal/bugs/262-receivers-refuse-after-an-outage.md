# 262: after an outage of over a minute, receivers refused every packet for hours

All machines were off for 75 s while the digitisers went on. The new receivers called every packet `early`, and with a standby `status` was clean.

**Cause.** A new receiver took the log's end to be at most `--max-gap` old. Status quoted a source only if the log still ended where the source had been told that it did.

**Fix.** The first packets are also believed if they agree, to within `--max-gap`, with UTC, or with the time at which the run was submitted or the log's last rounds began to be written. That reaches a week, also for stamps that wrap.
At round 0 UTC counts only if the start is not from before the run was submitted, so a wrong `--start` is still refused. `feed --vdif` goes by UTC too.
An agent now notes when its head last committed samples that are not flags, and status quotes a source that complains while there are none.

**Test.** `radio/tests/system/packets/night_goes_on_after_a_long_power_cut.py`, and `Packets.TheWallClockVouchesForALateStartAndForNoLaterJump`.

**Found by** the review that listed the known bugs at c29404f.
