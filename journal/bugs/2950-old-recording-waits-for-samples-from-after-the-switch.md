# 2950: after a switch, the old recording waited for later samples

**Kind.** A false alarm that never cleared. Nothing was lost, and it was in no release. `tidelock_sim --upgrades` found it, at seed 35.

**Cause.** A machine with a standby lost power just before the stop, came back, and listened by the plan on its disk until it heard of the stop.
So it had four rounds beyond the log's end. A stopped run counts those as its own, since they may be nowhere else. Status said that the run may lack redundancy, and the run relied on that machine.

**Fix.** Once the old recording has stopped, `switch` gives it a last round: that of the switch, or the end of its shortest feed if that is later, so that an export ends where it did.
Samples that all lie beyond a run's last round are no need of it. They stay in the spool until the run is deleted. With `--give-up` no last round is set, and a plain `stop` still reports such samples.

**Options that lost.** To go by the time of the stop trusts clocks to a round, and fails for an antenna that lags. To submit the recording again with `--rounds` rewinds it, and asks for room again.

**Test.** That seed, and a planted bug.
