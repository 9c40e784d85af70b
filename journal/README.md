# The journal

One file for each decision that shaped Tidelock: the problem, the options, what was measured, what failed, and the choice.
The figures are from the day of the decision, often on a busy host; [docs/performance.md](../docs/performance.md) has the
present ones. Begin with the first four.

**Recovery**

- [Everyone rewinds; no link keeps a history](rewind-instead-of-history.md)
- [Cut the graph where its links are empty](where-to-cut.md)
- [One plan in etcd, and a coordinator with no lease](one-plan-and-a-coordinator.md)
- [A run's records are a Merkle tree, and an ended run is closed](runs-and-their-records.md), which replaced [When the plan fills up](when-the-plan-fills.md)
- [The disks are the truth: noticing an old etcd, and rebuilding it](the-disks-are-the-truth.md)
- [Histories are not merged: prove where a run ends, or keep both versions](histories-are-not-merged.md)
- [What one absent machine can hide from a mirror](one-absent-mirror.md)
- [Model-checking the log's seal](log-seal-model.md)
- [The quorum log: code each frame, and never wait for the slowest](quorum-log.md)
- [Model-checking the quorum log's seal](quorum-seal-model.md)
- [Two old disks: prove that they are old, not how much they had](two-old-disks.md)
- [Whose disk it is](whose-disk-it-is.md)
- [Whose time it is](whose-time-it-is.md)
- [An output does not wait for its machines](outputs-catch-up.md), which replaced [Saved output waits for its witness](saved-output-waits.md)
- [Lost output is computed again, into its old segment](computing-output-again.md)
- [What a run needs, and where it has been seen](what-a-run-needs.md)
- [Sealing without a pause](sealing-without-a-pause.md)
- [Ways in which status misled](counts-that-went-back.md)
- [Checkpoints of a 200 MB state](large-states.md), and [rewinding with three of them](rewinding-large-states.md)
- [Background work gets what is left over](what-is-left-over.md)
- [Checkpoints of a stage that has threads](stages-with-threads.md)
- [A drain is a failure that still answers](drain-as-a-failure.md)
- [A machine that has been released takes no work again](a-release-is-final.md)
- [Partitions that leave the coordinator in touch](rifts-and-minorities.md)
- [A hung disk is a machine that is down, unless all disks are slow](hung-disks.md)
- [Stragglers: look where the frames pile up](stragglers.md)
- [The disk stops the agent after a failed sync; its callers do not](failed-syncs.md)
- [A shortage is waited out, unless the graph never started](shortages.md)

**Clocks**

- [The control law: a shared floor, plus a proportional term](control-law.md)
- [The floor should not follow every dip](leeway-in-the-floor.md)
- [When clocks coast, and what each pacing costs](when-clocks-coast.md)
- [Ticks that were too long for 20,000 rounds/s](shorter-ticks.md)
- [The clocks follow the antennas](following-the-feeds.md)

**Moving and saving frames**

- [The baseline, and its figures](baseline.md)
- [Nodes see only shared memory; a relay owns the sockets](relay-or-sockets-in-nodes.md)
- [Thin links: count the messages, not the rounds](thin-links.md)
- [Sockets and the handshake](sockets-and-the-handshake.md)
- [One set of files for each log, with fixed-size records and no index](log-on-disk.md)
- [Buffered or direct writes](buffered-or-direct-writes.md)
- [The live tier on one host: deleting is what stalls the disk](live-tier.md)
- [Placement: lower the busiest machine, by two cheap methods and not METIS](placement.md)
- [One account of load, for nodes, shards and `check`](one-account-of-load.md)
- [What limits the graph on small cloud machines](what-limits-small-machines.md)
- [Following the bottleneck: logged antennas through the correlator, on real machines](following-the-bottleneck.md)
- [The best rate that a graph's delays and bounds allow](best-rate.md)
- [Keeping frames in the cache when there are more nodes than cores](cache-and-cores.md)
- [The reference stages' inner loops](reference-kernels.md)

**The observatory**

- [The correlator's arithmetic](correlator-same-bits.md)
- [What checking the correlator against theory found](correlator-against-theory.md)
- [Dead antennas and corrections go through the log](operators-orders.md)
- [The corner turn is the network](the-corner-turn.md)
- [The delay model: a table of the Earth, not of the antennas](the-delay-model.md)
- [Saturation: leave it out, count it, and flag on the count](saturation.md)
- [The signs of a Measurement Set](the-signs-of-a-measurement-set.md)
- [Turning the fringe for every spectrum](turning-the-fringe.md)
- [A replay is told the orders that came before it](earlier-orders.md)
- [Telling a silent antenna from a slow cluster](a-silent-antenna.md)
- [When a packet is lost, and who logs it](receiving-packets.md)
- [The cluster starts the receivers](sources.md)
- [Drawing heads to their senders](drawing-heads.md)
- [What an archive holds, and where it comes from](what-an-archive-holds.md)
- [Auditing in place: stretches, fingerprints, pins, and giving way](auditing-in-place.md)
- [A run carries its code](a-run-carries-its-code.md)
- [Verdicts from evidence, and which run is the latest](verdicts-from-evidence.md)
- [Signing archives](signing-archives.md)
- [Exporting in pieces](exporting-in-pieces.md)

**Clients and strangers**

- [Talking to etcd](talking-to-etcd.md)
- [What grows with the square of the cluster](six-hundred-machines.md)
- [Trusting what is in etcd](trusting-etcd.md)
- [Keeping other users out of a local cluster's etcd](a-private-etcd.md)
- [Encrypting between machines](encrypting-between-machines.md)
- [Keeping readers and strangers out of the way](readers-and-strangers.md)
- [Serving the page and the metrics](serving-the-page.md)
- [The Python client](python-client.md)

**Testing**

- [The simulated world](simulated-world.md)
- [What the seeds found](what-the-seeds-found.md)
- [What the operators found](what-the-operators-found.md)
- [Simulating a crowded machine](simulating-a-crowd.md)
- [Fuzzing the protocols](fuzzing-the-protocols.md)
- [The build and its checks](build-and-checks.md)
- [Scheduling the tests so that they do not starve each other](scheduling-the-tests.md)
