# 1987: A sound machine is set aside for missing one that is silent

**How it showed.** At 658fe3da, `--confined` seed 4109000503. A rack was cut off from everything. After 1.8 s a sound machine was set aside as "cut off from" one of the rack, and its nodes went back, while the rack still counted as up.

**Cause.** The dead had come back twice, so the coordinator's patience with silence had grown to 2 s. A complaint about a peer counts as a partition after 1 s. The first machine to miss both of the rack was in two partitions, and so passed for their cause.

**Fix.** A new complaint is not heard while its subject has been silent to the coordinator for the least patience. Complaints that stood before are kept, so a late report ends no partition.

**Cost.** A partition from a machine whose reports are stuck too is noticed only once they come again, or it is taken for dead.

**Test.** `Roll.NobodyIsSetAsideForMissingAMachineThatIsSilentToTheCoordinatorToo`.

**Found by** the simulator.
