# 1933: An audit of an interrupted recording's folder starts its receivers, and deletes the night

**How it showed.** `tidelock run` records a digitiser with `--retain`, and is killed, as by a power cut. More than the retention later, `audit --dir` or `recorrelate --dir` is given, while the digitiser still sends. It succeeds. Afterwards every sample and output of the night is gone, also the span that was audited. Flags for the time between have taken their place, and nothing warned of that.
`dump --dir` logs such flags too, though it trims nothing.

**Promise.** O7: audits, replays and imports start no source. docs/runs.md says that an interrupted run goes on whenever the cluster is started, but these commands only look at the data.

**Cause.** `AnyCluster` starts the agents, which go on with the interrupted run and start its sources. The receiver flags the whole outage. `let_trim` then lets retention count those flags.

**Fix.** A cluster that is started for one command trims nothing if an interrupted run in its folder has sources. The run still goes on meanwhile, as the guide says, and so keeps the samples that arrive.

**Cost.** During a long audit such a run may fill its disks, and wait.

**Test.** `radio/tests/system/packets/audit_of_an_interrupted_night_deletes_none_of_it.py`

**Found by** a tester of the clients and connectors.
