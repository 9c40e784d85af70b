# The journal

One file for each decision that shaped Tidelock: the problem, the options, what was measured, what failed, and the choice.
The figures are from the day of the decision, often on a busy host; [docs/performance.md](../docs/performance.md) has the
present ones. Begin with the first four. Older entries use [other names](old-names.md) for some parts.

**Recovery**

- [Only the cells that failed go back](recovery/confined-recovery.md), which replaced [Everyone rewinds; no link keeps a history](recovery/rewind-instead-of-history.md)
- [Status goes by progress](recovery/status-by-progress.md)
- [Failures travel as values](recovery/failures-as-values.md)
- [Cut the graph where its links are empty](recovery/where-to-cut.md)
- [Cuts at fixed rounds, and a start that waits for nobody downstream](recovery/cuts-at-fixed-rounds.md)
- [Orphans get a cell of their own](recovery/several-cells.md)
- [Records stay apart from checkpoints](recovery/records-and-checkpoints.md)
- [One plan in etcd, and a coordinator with no lease](recovery/one-plan-and-a-coordinator.md)
- [A run's records are a Merkle tree, and an ended run is closed](recovery/runs-and-their-records.md), which replaced [When the plan fills up](recovery/when-the-plan-fills.md)
- [The disks are the truth: noticing an old etcd, and rebuilding it](recovery/the-disks-are-the-truth.md)
- [Histories are not merged: prove where a run ends, or keep both versions](recovery/histories-are-not-merged.md)
- [What one absent machine can hide from a mirror](recovery/one-absent-mirror.md)
- [Pledges: how a recovery could do without a disk, and why they were undone](recovery/pledges.md)
- [Model-checking the log's seal](recovery/log-seal-model.md)
- [The quorum log: code each frame, and never wait for the slowest](recovery/quorum-log.md)
- [Racks: one rule for machines and for what they share](racks.md)
- [Model-checking the quorum log's seal](recovery/quorum-seal-model.md)
- [Two old disks: prove that they are old, not how much they had](recovery/two-old-disks.md)
- [Whose disk it is](recovery/whose-disk-it-is.md)
- [Whose time it is](recovery/whose-time-it-is.md)
- [An output does not wait for its machines](recovery/outputs-catch-up.md), which replaced [Saved output waits for its witness](recovery/saved-output-waits.md)
- [Lost output is computed again, into its old segment](recovery/computing-output-again.md)
- [A plugin's output is only copied](recovery/a-plugins-output-is-only-copied.md)
- [The feeds outlive the graph](recovery/feeds-outlive-the-graph.md)
- [Room for the next checkpoint is reserved](recovery/room-is-reserved.md)
- [One account of each disk's room](recovery/one-account-of-room.md)
- [Room is promised at submission](recovery/room-is-promised.md)
- [What a run needs, and where it has been seen](recovery/what-a-run-needs.md)
- [Sealing without a pause](recovery/sealing-without-a-pause.md)
- [Ways in which status misled](recovery/counts-that-went-back.md)
- [Checkpoints of a 200 MB state](recovery/large-states.md), and [rewinding with three of them](recovery/rewinding-large-states.md)
- [Background work gets what is left over](recovery/what-is-left-over.md)
- [Checkpoints of a stage that has threads](recovery/stages-with-threads.md)
- [A drain is a failure that still answers](recovery/drain-as-a-failure.md)
- [A backlog in the way](recovery/a-backlog-in-the-way.md)
- [A machine that has been released takes no work again](recovery/a-release-is-final.md)
- [Partitions that leave the coordinator in touch](recovery/rifts-and-minorities.md)
- [A hung disk is a machine that is down, unless all disks are slow](recovery/hung-disks.md)
- [Stragglers: look where the frames pile up](recovery/stragglers.md)
- [One policy: take no more than the fault calls for](recovery/one-policy.md)
- [Feeds on slow paths, and the wait for a new head](recovery/slow-paths.md)
- [Two readings of the clock: why no slow machine was relieved](recovery/two-readings-of-the-clock.md)
- [Load follows capacity](recovery/load-follows-capacity.md)
- [Repair goes after live frames](recovery/an-order-of-bytes.md)
- [Replacing a coordinator sooner](recovery/replacing-a-coordinator-sooner.md)
- [The disk stops the agent after a failed sync; its callers do not](recovery/failed-syncs.md)
- [A shortage is waited out, unless the graph never started](recovery/shortages.md)

**Clocks**

- [The control law: a shared floor, plus a proportional term](clocks/control-law.md)
- [The floor should not follow every dip](clocks/leeway-in-the-floor.md)
- [When clocks coast, and what each pacing costs](clocks/when-clocks-coast.md)
- [Ticks that were too long for 20,000 rounds/s](clocks/shorter-ticks.md)
- [The clocks follow the antennas](clocks/following-the-feeds.md)
- [Elastic against greedy pacing, behind shallow links](clocks/against-greedy.md)
- [Links rest low, and every period follows from the latency](clocks/resting-low.md)

**Moving and saving frames**

- [The baseline, and its figures](frames/baseline.md)
- [Quiet, deep links, and a few watchers](frames/quiet-deep-links.md), and [on real machines](frames/deep-links-on-real-machines.md), after [shallow ones](frames/shallow-links-on-real-machines.md)
- [Faults on real machines](frames/faults-on-real-machines.md)
- [Balancing on real machines](frames/balancing-on-real-machines.md)
- [Where the time goes, on 75 machines and on 499](frames/where-the-time-goes.md)
- [Four faults on real machines, and a node away from its head](frames/four-faults-on-real-machines.md)
- [The whole array](frames/the-whole-array.md)
- [Packing samples](frames/packing-samples.md)
- [Narrow shards, and rarer syncs](frames/narrow-shards-and-rarer-syncs.md)
- [One host, after the crew, the fixed cuts and the policy](frames/one-host-after-the-crew.md)
- [The whole array on one host](frames/the-array-on-one-host.md)
- [Catching up, and a machine's cost among many](frames/catching-up-and-growth.md)
- [Figures of earlier commits](frames/earlier-figures.md)
- [Nodes see only shared memory; a relay owns the sockets](frames/relay-or-sockets-in-nodes.md)
- [Thin links: count the messages, not the rounds](frames/thin-links.md)
- [Sockets and the handshake](frames/sockets-and-the-handshake.md)
- [One set of files for each log, with fixed-size records and no index](frames/log-on-disk.md)
- [One commit for a disk: files, a ring or a journal](frames/group-commit.md), which replaced [Buffered or direct writes](frames/buffered-or-direct-writes.md)
- [What a byte costs on its way to the log: the cipher, the receiver, shared memory](frames/cost-of-a-byte.md)
- [An antenna's passes over memory](frames/passes-over-memory.md)
- [One loop, many cores](frames/one-loop-many-cores.md)
- [Checksums, reading and repair](frames/reading-and-repairing.md)
- [The live tier on one host: deleting is what stalls the disk](frames/live-tier.md)
- [Placement: lower the busiest machine, by two cheap methods and not METIS](frames/placement.md)
- [Measuring a machine by the work that it does](frames/measuring-a-machine.md)
- [One account of load, for nodes, shards and `check`](frames/one-account-of-load.md)
- [What limits the graph on small cloud machines](frames/what-limits-small-machines.md)
- [Following the bottleneck: logged antennas through the correlator, on real machines](frames/following-the-bottleneck.md)
- [The best rate that a graph's delays and bounds allow](frames/best-rate.md)
- [Keeping frames in the cache when there are more nodes than cores](frames/cache-and-cores.md)
- [The reference stages' inner loops](frames/reference-kernels.md)

**The observatory**

- [The correlator's arithmetic](observatory/correlator-same-bits.md)
- [An order holds when it says, or is refused](observatory/orders-hold-or-are-refused.md)
- [Faster kernels, with the same bits](observatory/faster-kernels.md)
- [Transforms that span rounds](observatory/transforms-that-span-rounds.md)
- [Tied-array beams](observatory/tied-array-beams.md)
- [Flagging by spectral kurtosis](observatory/spectral-kurtosis.md)
- [A table has one reading](observatory/a-table-has-one-reading.md)
- [The user names the lines](observatory/the-user-names-the-lines.md)
- [A run that could outlast its table](observatory/a-run-and-its-table.md)
- [Measurement Sets while the night goes on](observatory/live-measurement-sets.md)
- [What checking the correlator against theory found](observatory/correlator-against-theory.md)
- [Dead antennas and corrections go through the log](observatory/operators-orders.md)
- [The corner turn is the network](observatory/the-corner-turn.md)
- [The delay model: a table of the Earth, not of the antennas](observatory/the-delay-model.md)
- [Saturation: leave it out, count it, and flag on the count](observatory/saturation.md)
- [The signs of a Measurement Set](observatory/the-signs-of-a-measurement-set.md)
- [The weights and the feed angles of a Measurement Set](observatory/weights-and-feed-angles.md)
- [A layout says its frame, or is refused](observatory/layouts-say-their-frame.md)
- [A replay's new centre, and scans that were ordered live](observatory/a-replays-new-centre.md)
- [Turning the fringe for every spectrum](observatory/turning-the-fringe.md)
- [A replay is told the orders that came before it](observatory/earlier-orders.md)
- [Telling a silent antenna from a slow cluster](observatory/a-silent-antenna.md)
- [The sky is recorded once, and guests follow it](observatory/shared-feeds.md)
- [When a packet is lost, and who logs it](observatory/receiving-packets.md)
- [A stream is declared, and a jump must last](observatory/declared-streams.md)
- [Frame numbers prove a rate, and a stream keeps to its hosts](observatory/proven-streams.md)
- [A board is one feed, and a solution is part of the graph](observatory/a-board-is-one-feed.md)
- [A trigger is the source of a small run](observatory/a-trigger-is-a-source.md)
- [A stage in Python is a plugin that carries its text](observatory/stages-in-python.md)
- [What a receiver cannot know](observatory/what-a-receiver-cannot-know.md)
- [Bad frames and extended headers in VDIF](observatory/bad-vdif-frames.md)
- [The cluster starts the receivers](observatory/sources.md)
- [Drawing heads to their senders](observatory/drawing-heads.md)
- [A feed that waits keeps the sky](observatory/a-feed-that-waits.md)
- [The head pulls the samples, and alone flags](observatory/the-collector.md)
- [The list of receivers](observatory/the-list-of-receivers.md)
- [Where samples wait](observatory/where-samples-wait.md)
- [A receiver that a user starts volunteers to the head](observatory/volunteers.md)
- [A pause for an upgrade](observatory/a-pause-for-an-upgrade.md)
- [Going over to the next run](observatory/going-over-to-the-next-run.md)
- [Exporting while it records](observatory/exporting-while-it-records.md)
- [The defaults of a night](observatory/defaults-of-a-night.md)
- [A stream has a home](observatory/a-stream-has-a-home.md)
- [An outline of the gaps](observatory/an-outline-of-the-gaps.md)
- [Between runs, things go by name](observatory/between-runs-by-name.md)
- [Every option and header of a stream is honoured or refused](observatory/honoured-or-refused.md)
- [A Python stage's state comes back exactly](observatory/python-state-is-exact.md)
- [Slow is not absent](observatory/slow-is-not-absent.md)
- [When samples may go](observatory/when-samples-may-go.md)

**Archives**

- [What an archive holds, and where it comes from](archives/what-an-archive-holds.md)
- [Auditing in place: stretches, fingerprints, pins, and giving way](archives/auditing-in-place.md)
- [A run carries its code](archives/a-run-carries-its-code.md)
- [Verdicts from evidence, and which run is the latest](archives/verdicts-from-evidence.md)
- [Signing archives](archives/signing-archives.md)
- [Exporting in pieces](archives/exporting-in-pieces.md)
- [Each log has its own range](archives/each-log-has-its-own-range.md)

**Clients and strangers**

- [Talking to etcd](clients/talking-to-etcd.md)
- [Logins that lock a cluster out](clients/logins-that-lock-a-cluster-out.md)
- [What grows with the square of the cluster](clients/six-hundred-machines.md)
- [Trusting what is in etcd](clients/trusting-etcd.md)
- [Keeping other users out of a local cluster's etcd](clients/a-private-etcd.md)
- [Encrypting between machines](clients/encrypting-between-machines.md)
- [Keeping readers and strangers out of the way](clients/readers-and-strangers.md)
- [Serving the page and the metrics](clients/serving-the-page.md)
- [The Python client](clients/python-client.md)
- [`verify-stage` in two processes](clients/verify-stage-in-two-processes.md)

**Testing**

- [The simulated world](testing/simulated-world.md)
- [What the seeds found](testing/what-the-seeds-found.md)
- [Fourteen seeds that failed](testing/fourteen-seeds.md), [sixty thousand fresh ones](testing/sixty-thousand-seeds.md), and [fresh seeds again](testing/fresh-seeds-again.md)
- [What the operators found](testing/what-the-operators-found.md)
- [Simulating a crowded machine](testing/simulating-a-crowd.md)
- [Fuzzing the protocols](testing/fuzzing-the-protocols.md)
- [The build and its checks](testing/build-and-checks.md)
- [Checking a campaign's bytes](testing/checking-a-campaign.md)
- [An hour of faults](testing/an-hour-of-faults.md)
- [What the fixes since 5a247431 cost](testing/cost-of-the-fixes.md)
- [Scheduling the tests so that they do not starve each other](testing/scheduling-the-tests.md), and [a shorter CI](testing/a-shorter-ci.md)
- [Where the checks look away](testing/where-the-checks-look-away.md)
- [Why CI failed at random](testing/why-ci-failed-at-random.md)

## Bugs

How each showed, what caused it, how it was fixed, and which test shows it.

- [101: after `recover`, a finished run showed its nodes at round 0](bugs/101-finished-run-at-round-0.md)
- [102: `status --json` had no `redone`](bugs/102-status-lacks-redone.md)
- [103: An output with no feed caught up for ever after two disks were replaced](bugs/103-output-catches-up-for-ever.md)
- [104: a warm standby was dropped for a cold one](bugs/104-warm-standby-dropped.md)
- [105: before `recover`, `unpin` denied that a pin exists](bugs/105-unpin-before-recover.md)
- [106: after a restored snapshot, a run with `--retain` never computed again](bugs/106-no-checkpoint-after-a-recovery.md)
- [107: An agent exited as if its disk had failed, when a fork was deleted](bugs/107-write-into-a-deleted-fork.md)
- [108: `recover` did not put back a graph that etcd had lost](bugs/108-graph-not-put-back.md)
- [120: A returning or drained machine deleted the last sound copy](bugs/120-last-sound-copy-deleted.md)
- [121: the original disks were ignored after a backup had been run](bugs/121-original-disks-after-a-backup.md)
- [122: a deletion in one history removed rounds that another saved later](bugs/122-deletion-took-later-rounds.md)
- [123: `recover` believed an old disk](bugs/123-recover-trusts-an-old-disk.md)
- [124: `read --dir` of a stopped cluster exited 0 with rounds missing](bugs/124-stopped-folder-reads-short.md)
- [125: beside 32 live runs, an ended run was never read, mended or deleted](bugs/125-ended-run-never-opened.md)
- [126: A deleted file of a log left status clean](bugs/126-deleted-log-file.md)
- [127: a stage that stuck in `state()` or its constructor was never restarted](bugs/127-stage-stuck-outside-step.md)
- [128: one machine that was short of memory stalled the run for good](bugs/128-one-short-machine-stalls-the-run.md)
- [129: a coordinator with a slow card blamed sound machines](bugs/129-slow-card-on-the-coordinator.md)
- [130: A log stalled if etcd died during a drain](bugs/130-drain-stalls-a-log-without-etcd.md)
- [131: An output stayed in doubt after every disk was back](bugs/131-output-in-doubt-for-ever.md)
- [150: a source that a signal had stopped was never replaced](bugs/150-frozen-source.md)
- [151: a head that got no packets was kept, while its standby got them all](bugs/151-deaf-head-is-kept.md)
- [152: a standby that got no packets stayed warm](bugs/152-deaf-standby-stays-warm.md)
- [153: draining a head and its standby together lost samples](bugs/153-draining-a-head-and-its-standby.md)
- [154: losing etcd killed the receiver and its standby together](bugs/154-recovery-kills-receivers.md)
- [155: the attendant was not restarted near a run's end](bugs/155-attendant-is-not-restarted.md)
- [156: `feed` as a standby was called warm](bugs/156-feed-as-standby.md)
- [157: a source under `timeout` outlived its agent](bugs/157-source-outlives-its-agent.md)
- [159: resuming with another recording spliced two nights together](bugs/159-another-recording-is-spliced-in.md)
- [160: a graph of over 350,000 links aborted every agent, again after each restart](bugs/160-many-links-abort-every-agent.md)
- [161: a folder of the last version was taken for empty](bugs/161-versions-not-raised.md)
- [162: `flagged` fell to 0 when etcd was lost](bugs/162-flagged-rounds-forgotten.md)
- [170: the disk of a machine that had run alone suspended a healthy cluster](bugs/170-disk-of-a-lone-machine.md)
- [171: a recovery gave up pinned rounds that another history had trimmed](bugs/171-pin-lost-to-a-stale-history.md)
- [172: `recover` after the cluster's key in etcd was deleted made every agent exit](bugs/172-deleted-cluster-key.md)
- [173: a coordinator that restarted during `recover` barred every run](bugs/173-new-coordinator-in-a-recovery.md)
- [174: `recover` undid a drain's release](bugs/174-recovery-undoes-a-release.md)
- [175: a fork took its orders with it](bugs/175-a-forks-orders.md)
- [176: An output that was sealed in a recovery ignored its disks when they came back](bugs/176-sealed-output-ignores-returning-disks.md)
- [177: a guessed end barred a run though every disk was back](bugs/177-guessed-end-never-cleared.md)
- [178: A run that takes no more input never computed lost output again](bugs/178-barred-run-never-mended.md)
- [179: a fork was deleted after it had been fed, and a deleted run came back](bugs/179-forks-left-over.md)
- [190, 210: One machine answered for several members of a quorum](bugs/190-210-one-address-counts-twice.md)
- [191: resuming one run at a very low rate stopped every run](bugs/191-slow-resumption-stops-every-run.md)
- [192: two slow rounds in a row rewound for ever](bugs/192-two-slow-rounds-rewind-for-ever.md)
- [193: large frames never crossed a slow network](bugs/193-large-frames-on-a-slow-network.md)
- [194: a rewind waited for memory that the run's own nodes held](bugs/194-rewind-waits-for-its-own-memory.md)
- [196: A member that had received nothing counted as a copy](bugs/196-member-with-no-copy.md)
- [197: A feed that got ahead filled the disks, and a run with `--retain` never moved again](bugs/197-feed-ahead-fills-the-disks.md)
- [198: thousands of outputs were slow to get going, or never did](bugs/198-thousands-of-outputs.md)
- [212: a file planted in a signed archive passed `audit`, and `check` then ran it](bugs/212-planted-file-in-an-archive.md)
- [213: `export` ran the cluster's plugins beside the signing key](bugs/213-export-runs-the-clusters-code.md)
- [214: a local user with no key could run a command as the cluster](bugs/214-local-user-takes-over.md)
- [215, 216: `run --dir` obeyed a folder that another user had left, and any user could read a stopped one](bugs/215-216-folders-of-other-users.md)
- [217: the read-only key could move a feed's head, and so rewind a run](bugs/217-reader-moves-a-head.md)
- [230: `import` exited 0 with part of a feed missing](bugs/230-import-drops-the-end-of-a-feed.md)
- [231: a long export was signed, and could not be opened](bugs/231-long-export-cannot-be-opened.md)
- [232: `audit`, `replay` and `import --dir` waited for ever when the folder's cluster ended](bugs/232-commands-outlive-the-folders-cluster.md)
- [233, 234: commands on a copy of a folder acted on the running original](bugs/233-copy-acts-on-the-original.md)
- [235, 100: the status of a stopped folder was old, and falsely clean](bugs/235-status-of-a-stopped-folder.md)
- [236: the audit of an archive's span said `identical` of frames that differ](bugs/236-archive-span-identical.md)
- [237: a pin on a replay was confirmed, and kept no input](bugs/237-pin-of-a-replay.md)
- [238: a replay never got past a lost checkpoint](bugs/238-replay-and-a-lost-checkpoint.md)
- [239: `--retain 010000` kept 4,096 rounds](bugs/239-leading-zeros-are-octal.md)
- [240, 275: an audit took far longer than promised](bugs/240-275-audits-crawl.md)
- [241: a replay through another graph started too late for its longer paths](bugs/241-replay-starts-too-late.md)
- [242: `read --dir` never returned on a cluster that had only imports](bugs/242-read-hangs-with-no-latest-run.md)
- [243: a short import of a graph with no feed often could not be audited](bugs/243-import-forgets-its-checkpoint.md)
- [244: `run` aborted when standard error could not be written](bugs/244-messages-end-the-run.md)
- [250: a replay with a re-sorted layout corrected the wrong antenna](bugs/250-replay-corrects-the-wrong-antenna.md)
- [251: `--flag-silent` never fired when sources printed frames](bugs/251-flag-silent-with-printing-sources.md)
- [252: `feed --vdif` died when its flagged antenna returned](bugs/252-feed-vdif-dies.md)
- [253: stamps that stepped back were dropped without a word](bugs/253-stamps-that-step-back.md)
- [254: another station took a feed over after a second of silence](bugs/254-another-station-takes-over.md)
- [255: `operate` exited 0 with orders that it had not logged](bugs/255-operate-drops-orders.md)
- [256: clipping of 4-bit samples was not seen](bugs/256-clipped-4-bit-samples.md)
- [257: `rate=` counted from the wrong moment](bugs/257-rate-counts-from-the-wrong-moment.md)
- [258: an order beyond 8,192 waiting was confirmed, and dropped](bugs/258-confirmed-order-is-dropped.md)
- [259: a replay's first whole integration differed from the run's](bugs/259-first-integration-of-a-replay.md)
- [260: stamps that jumped ahead were believed after a delay](bugs/260-stamps-that-jump-ahead.md)
- [261: `receive` logged nothing over a round trip of 280 ms](bugs/261-receive-over-a-long-link.md)
- [262: after an outage of over a minute, receivers refused every packet for hours](bugs/262-receivers-refuse-after-an-outage.md)
- [263: small packets shortened `--hold`](bugs/263-small-packets-shorten-the-hold.md)
- [270: a follower ended short just after etcd was put back](bugs/270-follower-ends-short.md)
- [271: a command got no answer](bugs/271-pin-gets-no-answer.md)
- [272: a trim was undone by a recovery](bugs/272-trim-undone.md)
- [273: after a rewind, one slow card held a run up for good](bugs/273-slow-card-after-a-rewind.md)
- [274: On a busy host a third copy is made more slowly than a fast run writes](bugs/274-repair-of-a-last-copy-is-throttled.md) **(open)**
- [276: `peak` and `saved` went back after `recover`](bugs/276-counts-go-back-after-a-recovery.md)
- [277: With a thousand logs, mending kept an agent from all else](bugs/277-many-logs-keep-an-agent-busy.md)
- [300: Two old disks ended a feed while the third machine was booting](bugs/300-two-old-disks-and-a-slow-boot.md)
- [301: A long `--retain` stopped a feed on empty disks](bugs/301-long-retention-stalls-a-feed.md)
- [302: A feed filled the disks while nobody coordinated](bugs/302-feed-fills-the-disks-without-a-coordinator.md)
- [304: a stopped folder showed a second run's peaks and rounds as 0](bugs/304-stopped-folder-forgets-counts.md)
- [305: One old disk and one absent one hid a whole epoch from `recover`](bugs/305-old-disk-hides-an-epoch.md)
- [307: A drained head opened epoch after epoch](bugs/307-drained-head-opens-epochs.md)
- [308: the status of a stopped folder lowered `restarts`](bugs/308-stopped-folder-lowers-restarts.md)
- [309: `recover` exited 2 if a run was deleted while it reported](bugs/309-recover-exits-2.md)
- [310: A fork with no input of its own never went](bugs/310-needless-fork-never-goes.md)
- [311: the follower of a feed gave up when `run` was merely restarted](bugs/311-follower-of-a-feed-refused.md)
- [312: the status of a stopped folder had one restart too few for the nodes of a lost machine](bugs/312-lost-folder-lowers-restarts.md)
- [313: the graph stands still if three machines take every copy of its checkpoint along](bugs/313-three-machines-take-the-checkpoint-along.md)
- [320: On five machines with one down, acknowledged input did not survive the loss of two](bugs/320-five-machines-with-one-down.md)
- [321: A run was forked though one version could stand in for both](bugs/321-fork-of-a-run-with-the-same-input.md)
- [322: A machine's own disk was refused as another cluster's](bugs/322-own-disk-taken-for-a-strangers.md)
- [323: Two more ways for a guessed end to bar a run though every disk was back](bugs/323-guessed-end-outlasts-the-disks-return.md)
- [324: A guessed end made a fork of the run's own past, which could not be read](bugs/324-a-guess-forks-the-past.md)
- [325: A trim hid that another version had other input](bugs/325-trim-hides-other-input.md)
- [326: An agent that was given a copy of etcd joined the original cluster](bugs/326-agents-of-a-copy-call-the-original.md)
- [327: An agent refused a newly mounted tmpfs as its folder](bugs/327-new-tmpfs-is-refused.md)
- [340: of three resumptions, the shorter retention could win](bugs/340-shorter-retention-won.md)
- [360: `vdif` believed the stamps of frames that are marked invalid](bugs/360-stamps-of-invalid-frames.md)
- [361: the discovery tutorial's pulse was 50 ms late](bugs/361-tutorials-pulse-is-late.md)
- [362: opposite rates on two antennas each passed the check of 2%](bugs/362-opposite-rates.md)
- [363: a head that lost packets was kept, while its standby got them all](bugs/363-head-that-loses-packets.md)
- [364: a standby that prints frames was called warm](bugs/364-source-that-prints-is-called-warm.md)
- [365 and 504: a receiver that was started again took another station's stream](bugs/365-504-new-receiver-takes-another-station.md)
- [366: with 4 or 8 channels a baseline lost up to 9% of its flux](bugs/366-few-channels-lose-flux.md)
- [367: changing a receiver's command lost samples, in spite of a standby](bugs/367-new-command-loses-samples.md)
- [368: a drain, or a head's going home, lost samples if the feed had no standby](bugs/368-planned-move-loses-samples.md)
- [369: a few packets that only the standby got were logged as flags](bugs/369-lone-packet-at-the-head.md)
- [381: a stranger at a dead agent's port could end `tidelock run`](bugs/381-stranger-ends-the-run.md)
- [382, 540: a file that anybody could leave in /tmp kept sources from starting](bugs/382-540-file-in-tmp-drops-sources.md)
- [383: an ended run that full disks had kept unsound was not mended once there was room](bugs/383-unsound-run-not-tried-again.md)
- [384: `forget` exited 2, though it had taken effect](bugs/384-forget-exits-2.md)
- [385: a replay that had ended said that somebody had stopped it](bugs/385-ended-replay-says-stopped.md)
- [400: the readers' certificate was accepted on etcd's peer port](bugs/400-client-passes-for-etcd-member.md)
- [401: a cluster could have `export` write outside the archive](bugs/401-export-writes-outside-the-archive.md)
- [420: the simulator called the refusal of a disk that had run alone a failure](bugs/420-simulator-forbids-a-strangers-refusal.md)
- [421: a former holder was listed and struck off again for ever](bugs/421-former-holder-listed-for-ever.md)
- [440: on a busy host, trimming outran an export's pin](bugs/440-trimming-outruns-an-exports-pin.md)
- [441: with one machine left, no order was carried out](bugs/441-orders-to-a-lone-machine.md)
- [442: a sick machine was set aside late, or taken back too soon](bugs/442-sick-machines-found-late.md)
- [500: a lost machine had a recording's antenna flagged](bugs/500-lost-machine-flags-a-recording.md)
- [501: a source that prints frames never came back once it was flagged](bugs/501-printing-source-never-returns.md)
- [502: real VDIF was reckoned to run at twice its rate](bugs/502-real-vdif-at-twice-its-rate.md)
- [505: the second file of a stream was logged in the wrong rounds](bugs/505-second-capture-in-wrong-rounds.md)
- [506: a forked Python worker kept a closed cluster's folder locked](bugs/506-forked-worker-keeps-the-lock.md)
- [507: a VDIF frame with a damaged stamp took a true frame's place](bugs/507-vdif-stray-takes-a-true-frames-place.md)
- [508: a true stream was refused for good after a queue was lost](bugs/508-true-stream-refused.md)
- [509: `feed --vdif` refused an antenna that was dead when the night began](bugs/509-antenna-that-starts-late.md)
- [510: a delay beyond `--spare-delay` was confirmed, and flagged the antenna](bugs/510-delay-beyond-the-ring.md)
- [520: a follower went on in a folder that had been put back from a backup](bugs/520-follower-splices-a-restored-folder.md)
- [521: an export that was resumed on another history signed a mixture](bugs/521-export-resumed-on-another-history.md)
- [522: an order that was given to a copy of etcd reached the original cluster](bugs/522-order-to-a-copy-of-etcd.md)
- [523: the lost output of a replay that had ended was never computed again](bugs/523-replays-output-never-made-again.md)
- [524: `audit --plugin` said `identical` of a plugin whose fix changes a fallback](bugs/524-other-code-keeps-old-fallbacks.md)
- [525: an upgrade ended every run, and its steps left pins and input behind](bugs/525-upgrade-leaves-data-behind.md)
- [526, 527: a follower went on past a seal that had cut off rounds that it had given out](bugs/526-527-follower-splices-across-a-short-seal.md)
- [528: The plan and the graph of an open run were never mended](bugs/528-plan-and-graph-files-never-mended.md)
- [529: an import that was interrupted as its new folder started waited for ever](bugs/529-interrupted-import-waits.md)
- [530: a run that was called stopped went on when its folder was next started](bugs/530-resumption-only-in-etcd.md)
- [531: `export` signed a folder that `audit` then refused](bugs/531-export-signs-strays.md)
- [532: an archive could not be audited or pinned from the round that it was said to begin at](bugs/532-part-with-no-output-starts-late.md)
- [533: a `run` that filled its disk could be neither stopped nor deleted](bugs/533-full-disk-kills-the-folders-etcd.md)
- [534: an order that waited for a copy's agents went to the original cluster](bugs/534-order-waits-and-reaches-the-original.md)
- [541: an audit of one's own export ran the cluster's code beside the signing key](bugs/541-audit-runs-code-that-export-signed.md)
- [542: the status of a stopped folder was clean with every copy overwritten](bugs/542-stopped-status-goes-by-sizes.md)
- [543: a file could still be planted in an archive, behind a link](bugs/543-planted-file-behind-a-link.md)
- [560, 561: A follower that was paused went on in another history](bugs/560-561-paused-follower-splices.md)
- [562: an export that kept running across a restore signed two histories](bugs/562-running-export-across-a-restore.md)
- [563: an export from a copy of etcd put pins on the original's run](bugs/563-export-from-a-copy-pins-the-original.md)
- [564: a follower hung, in silence, on a cluster that had been restored](bugs/564-follower-hangs-on-a-restored-cluster.md)
- [580: A drain, or two new machines, ended the wait for a lone disk](bugs/580-drain-ends-the-wait-for-a-disk.md)
- [581: Among five or more, old disks and one absent one hid an epoch from `recover`](bugs/581-old-disks-hide-an-epoch-among-five.md)
- [582: Deleting a run from a restored backup also deleted what only the originals had](bugs/582-deletion-on-a-backup.md)
- [583: After a backup had been run, the original disks' later output was ignored](bugs/583-originals-output-ignored.md)
- [584: Repair took the room that had been kept for the graph](bugs/584-repair-takes-the-last-room.md)
- [585: `--retain` did not help once a feed had filled the disks](bugs/585-retain-comes-too-late.md)
- [586: A coded feed reopened short if two disks were lost while a third machine was away](bugs/586-absent-member-uses-up-a-loss.md)
- [587: An output with no feed stayed closed if its run was stopped as its disks were lost](bugs/587-stopped-output-stays-closed.md)
- [588: A fed run's output stayed short when the original disks returned one by one](bugs/588-output-short-after-originals-return.md)
- [589: Three runs filled the disks while nobody coordinated](bugs/589-runs-share-the-last-room.md)
- [590: `recover` on an empty etcd took in the run of a machine that had been tried out alone](bugs/590-lone-machines-run-is-recovered.md)
- [600: a head kept its place, whatever it lost, if its standby had lost anything](bugs/600-lossy-standby-is-not-used.md)
- [601: a receiver flagged what its standby had, while etcd stood still](bugs/601-flags-while-nobody-coordinates.md)
- [602: a true stream was refused for good over a path of 0.3 s](bugs/602-true-stream-over-a-long-path.md)
- [603: `feed --vdif` passed over a whole file, and exited 0](bugs/603-feed-vdif-drops-a-file.md)
- [604: a packet whose stamp was a little ahead took a true one's place](bugs/604-stray-takes-a-true-packets-place.md)
- [605: a station that sent for 3 s barred a new receiver for good](bugs/605-passing-station-bars-a-receiver.md)
- [606: `feed` as a source stayed behind the attendant's flags for good](bugs/606-live-feed-source-never-returns.md)
- [607: a lost machine had an antenna flagged whose recording `feed` was sending again](bugs/607-recording-sent-by-feed-is-flagged.md)
- [608: a standby that lost packets held up a drain for good](bugs/608-lossy-standby-holds-up-a-drain.md)
- [609: a source outlived a kill of every `tidelock`](bugs/609-source-outlives-its-keeper.md)
- [610: two kinds of stray VDIF frame were still logged](bugs/610-vdif-stray-65-ahead.md)
- [620: a replay through the same graph started its stages new, because a plugin had one more parameter](bugs/620-new-parameter-makes-another-graph.md)
- [621: a colleague could swap a graph's plugin, by copying an archive into a group's folder above it](bugs/621-archive-in-a-groups-folder.md)
- [622: a new folder whose etcd was killed as it made its files never started again](bugs/622-half-made-etcd.md)
- [623: a feed to a half-started copy of a cluster went into the original](bugs/623-feed-to-a-half-started-copy.md)
- [624: a follower still hung on a restored cluster that had once retired a machine](bugs/624-forgotten-machine-strands-a-follower.md)
- [660, 663: One small disk stopped a feed that was ahead of its graph](bugs/660-663-one-small-disk-stops-a-feed.md)
- [661: changing a receiver's command twice within 5 s lost samples](bugs/661-command-changed-twice.md)
- [662: a drain never ended while every receiver lost over 1 packet in 10](bugs/662-heavy-loss-holds-up-a-drain.md)
- [700: A run that had failed never computed lost output again](bugs/700-failed-run-never-recomputes.md)
- [701: A stopped copy of a node ended all checkpoints](bugs/701-stopped-copy-ends-checkpoints.md)
- [702: A passing read error deleted sound checkpoints](bugs/702-read-error-deletes-checkpoints.md)
- [703: One machine's lack of memory failed the whole run](bugs/703-short-machine-fails-the-run.md)
- [704: A repair rested for ever on a disk with under 64 MiB free](bugs/704-repair-rests-on-a-small-disk.md)
- [705: the status of a stopped folder had old peaks for the links of a lost machine](bugs/705-stopped-folder-less-a-machine-forgets-peaks.md)
- [706: A machine with too little memory for a snapshot's copy ended all checkpoints](bugs/706-small-keeper-ends-checkpoints.md)
- [707: An output that was closed, and a checkpoint just beyond its known end, waited for each other](bugs/707-closed-output-bars-its-checkpoint.md)
- [708: A run that was given fewer rounds while it computed lost output never ended](bugs/708-fewer-rounds-while-recomputing.md)
- [709: Four whole copies ended short if two disks were lost while a third machine was away](bugs/709-four-whole-copies-end-short.md)
- [710: Much scattered damage on one disk held its agent up for hours](bugs/710-scattered-damage.md)
- [711: Under barrier pacing an output caught up until more input came](bugs/711-barrier-catches-up-for-ever.md)
- [712: One absent disk holds the runs up after `recover`, if other machines have restarted](bugs/712-one-absent-disk-holds-a-recovery-up.md) **(open)**
- [720: the attendant and `operate` took their counts from the latest run](bugs/720-attendant-follows-another-run.md)
- [721: a plugin's parameter `start` was taken for the time of round 0](bugs/721-a-stages-start-is-taken-for-utc.md)
- [722: `ms` took the output of a graph that had been edited by hand for that of the original](bugs/722-ms-takes-an-edited-graph.md)
- [723: a rate for all antennas got round the check of 2%](bugs/723-rate-for-all.md)
- [724: Python's `Feed.acked` counted rounds that nobody had acknowledged](bugs/724-python-feed-claims-rounds.md)
- [725: a receiver's command that was changed again after 5 s, or was slow to start, lost samples](bugs/725-command-changed-again.md)
- [726: clipping was not seen in 4-bit VDIF of many channels](bugs/726-clipping-in-many-channels.md)
- [727: `reference` put what a stage printed among the frames](bugs/727-reference-mixes-in-text.md)
- [728: parts of SPEAD heaps from two groups were joined](bugs/728-heaps-of-two-groups.md)
- [729: `--other-code` could not start from a correlator's checkpoint of an earlier version](bugs/729-other-code-refuses-older-checkpoints.md)
- [730: a lost machine had a VDIF recording flagged](bugs/730-vdif-recording-is-flagged.md)
- [731: receivers refused a night that was submitted again after its start, before any round was logged](bugs/731-resubmitted-night-is-early.md)
- [732: of two packets running with wrong stamps, the first took a true packet's place](bugs/732-two-strays-running.md)
- [733: a VDIF frame too many, stamped under 64 ahead, took a true frame's place](bugs/733-vdif-frame-too-many.md)
- [734: a silent antenna was never flagged while the other feeds waited for the graph](bugs/734-silent-antenna-beside-full-disks.md)
- [735: an antenna whose packets came 3 s later than the others' was flagged for good, once it had been silent](bugs/735-late-antenna-never-returns.md)
- [736: a new standby took another station while the feed's own was silent, and was given the head](bugs/736-new-standby-takes-another-station.md)
- [737: `feed` as a standby was called warm if its standard error was redirected](bugs/737-redirected-feed-is-called-warm.md)
- [738: 10 s of true packets were thrown away after a jump on a long path](bugs/738-doubted-packets-are-thrown-away.md)
- [739: part of a source outlived its keeper, if that was killed](bugs/739-source-outlives-a-killed-keeper.md)
- [740: A deletion in a restored backup still erased what only the originals had](bugs/740-deletion-in-a-backup-again.md)
- [741: If a backup's machines booted one by one, the originals' later output was ignored](bugs/741-late-boot-of-a-backup.md)
- [742: `read` and `status` of a copy of etcd were answered by the original cluster](bugs/742-reader-of-a-copy.md)
- [743: a live run that was submitted again refused every time in UTC](bugs/743-resubmission-ends-times.md)
- [744: After a resubmission, an output with no feed caught up for ever](bugs/744-resubmitted-output-catches-up-for-ever.md)
- [745: a drain counted an agent that only coordinates](bugs/745-drain-counts-a-coordinator.md)
- [746: `pin` on a stopped folder trimmed the rounds that it was to keep](bugs/746-pin-trims-its-span.md)
- [747: `--retain` came too late for full disks if the output was large](bugs/747-output-takes-the-checkpoints-room.md)
- [748: The one original disk was ignored after a backup of the others had been run](bugs/748-surviving-disk-after-a-partial-backup.md)
- [749: A new copy was left to a nearly full machine, though another had room](bugs/749-repair-waits-on-a-nearly-full-machine.md)
- [750: one run's feed took the room that another run needed, and both stood for good](bugs/750-feed-takes-another-runs-room.md)
- [751: Lost output of a failed run kept `read` and `export` failing](bugs/751-failed-runs-output.md)
- [752: a drain waited for ever for a round that was lost](bugs/752-drain-waits-for-lost-rounds.md)
- [753: `run` without `--retain` trimmed once more, if its folder had lost etcd](bugs/753-recovery-trims-before-the-new-retention.md)
- [754: an etcd that had lost its data, and so its logins, was taken to be down](bugs/754-empty-etcd-has-no-logins.md)
- [755: an order to a copy of a cluster let a waiting feed go into the original](bugs/755-order-releases-a-feed-to-the-original.md)
- [756: a feed to a copy of a cluster made a detour into the original](bugs/756-feed-detours-to-the-original.md)
- [757: After a backup's late boot, the originals' output was ignored if they came back one by one](bugs/757-late-boot-and-one-original.md)
- [758: With no feed and no schedule, a stopped run's lost output was not computed again](bugs/758-stopped-output-with-no-schedule.md)
- [760: With only two of five or more machines up, input was acknowledged on two disks](bugs/760-two-of-five-acknowledge-on-two-disks.md)
- [761: If two agents that only coordinate are lost with etcd, no run takes input again](bugs/761-absent-coordinators-bar-every-run.md) **(open)**
- [762: Status was clean for three seconds after a third machine's return, though it had none of the open epoch](bugs/762-clean-status-with-two-copies-of-three.md)
- [763: `run` refused a folder that had lost its etcd and one machine's disk](bugs/763-run-refuses-a-folder-with-a-new-disk.md)
- [764: A late copy of an order undid the operator's next one](bugs/764-late-copy-of-an-order-undoes-the-next.md)
- [765: After 1,024 changes of coordinator within one epoch, a run forked without end](bugs/765-a-thousand-coordinators-fork-a-run.md)
- [766: A machine that cannot reach etcd does not learn of a new coordinator](bugs/766-machine-cut-off-from-etcd-stays-down.md)
- [775: once the disks had room again, ended runs were mended only one in six seconds](bugs/775-unsound-runs-are-mended-slowly.md)
- [776: the simulator took a fork that the documents promise for a false alarm](bugs/776-simulator-forbids-a-promised-fork.md)
- [777: A recovery took back the trim of an output](bugs/777-recovery-takes-back-a-trim.md)
- [778: a capture of two stations that was resumed went on with the other one](bugs/778-resumed-capture-takes-another-station.md)
- [779: `--until` flagged nothing if all of a capture had been logged already](bugs/779-until-is-ignored-by-a-resumed-capture.md)
- [780: One second of VDIF behind VTP's serial numbers was called malformed, and flagged](bugs/780-vtp-loses-one-second.md)
- [781: a capture that began just beyond `--max-gap` was partly flagged](bugs/781-refused-start-grows-into-belief.md)
- [782: two SPEAD streams with one digitiser's number were mixed](bugs/782-spead-of-two-ports-is-mixed.md)
- [783: A Python cluster that was named by a relative path became another after `chdir`](bugs/783-python-cluster-follows-chdir.md)
- [784: a change of command lost samples if the packets came in bursts](bugs/784-command-change-between-bursts.md)
- [785: Ctrl-C to `tidelock ms` left the whole Measurement Set unreadable](bugs/785-interrupted-ms-is-unreadable.md)
- [786: A capture is left out after an outage, if its path has become shorter](bugs/786-capture-is-dropped-after-an-outage.md)
- [787: `receive` exited 0 for a capture of which the feed had no sample](bugs/787-unlogged-capture-exits-0.md)
- [788: No alert held while etcd was down and the last coordinator lived](bugs/788-no-alert-while-etcd-is-down.md)
- [789: A standby that was cut off from the head alone stayed warm, and dropped its newest samples](bugs/789-cut-off-standby-stays-warm.md)
- [790: after an upgrade a correlator's own graph was called another](bugs/790-upgraded-correlator-is-another-graph.md)
- [791: commands waited for a cluster that the earlier release was still running](bugs/791-earlier-release-still-runs.md)
- [792: Machines that are cut off with a whole graph can save more than the rest know of](bugs/792-cut-off-machines-save-beyond-the-ceiling.md)
- [793: After a power cut a feed may wait for machines that stay off](bugs/793-feed-waits-after-a-power-cut.md) **(open)**
- [794: A plain `read` that was cut off from a log's head could not end](bugs/794-read-cut-off-from-the-head.md)
- [795: While old output is computed again, no new output is](bugs/795-old-output-holds-up-new.md)
- [796: `--other-code` forgot the orders that a correlator's replay had been handed](bugs/796-other-code-forgets-a-replays-orders.md)
- [800: an attendant that was started again never flagged the dead, if they were over half of the array](bugs/800-attendant-forgets-the-dead.md)
- [801: a receiver that started while its antenna was silent took another sender that gave the same station](bugs/801-new-standby-takes-another-sender.md)
- [802: After `forget` of a former coordinator's disk, other bytes were acknowledged for saved rounds](bugs/802-former-coordinator-is-given-up.md)
- [810: A failed run's lost output was not computed again if it lay beyond the round of the crash](bugs/810-lost-output-beyond-a-crash.md)
- [811: A run whose checkpoint did not fit its disks stood for good](bugs/811-checkpoint-that-never-fits.md)
- [812: A disk that was left out for a while can bring back input that was never acknowledged](bugs/812-unmounted-disk-brings-a-fork.md)
- [813: A stage that lacked memory on every machine was tried for ever](bugs/813-stage-short-everywhere.md)
- [814: The repair of a stopped run took the room that it needed to resume](bugs/814-repair-fills-a-stopped-runs-disks.md)
- [815: An output with no feed caught up for ever if its rate was changed just as its disks were lost](bugs/815-new-rate-as-disks-are-lost.md)
- [816: A stage that lacked memory everywhere was still tried for ever, if another part of the graph moved on](bugs/816-stage-short-beside-another-part.md)
- [817: A small output was trimmed past the last checkpoint, and the run could not be exported](bugs/817-output-trimmed-past-its-checkpoint.md)
- [818: An export of a whole run started late while the machines with its first checkpoints were away](bugs/818-export-starts-late.md)
- [819: After an upgrade, a replay through a correlator's own file started its stages new](bugs/819-replay-after-an-upgrade-starts-new.md)
- [820: A plugin that declared one more parameter changed the correlator's label](bugs/820-plugin-changes-the-label.md)
- [821: On an etcd that had just come back empty, `stop` exited 0 and stopped nothing](bugs/821-stop-on-an-empty-etcd.md)
- [822: With a large state, a pin did not keep the checkpoint before its span](bugs/822-pin-keeps-no-checkpoint.md)
- [823: `export --from` refused a span that had a checkpoint, because of its own pin](bugs/823-export-refused-by-its-own-pin.md)
- [824: A pin that was made while its checkpoint's holders were off gave that checkpoint up](bugs/824-pin-made-while-holders-are-off.md)
- [825: A run that was submitted `--like` a correlator's replay obeyed the old night's orders](bugs/825-like-a-replay-keeps-old-orders.md)
- [826: A span of a correlator's archive could not be audited with any other parameter](bugs/826-correlators-archive-takes-no-other-parameters.md)
- [830: another station's clipping had a feed's own samples flagged](bugs/830-foreign-clipping.md)
- [831: a standby that saw the stream come from another address was never warm](bugs/831-standby-sees-another-address.md)
- [832: a second lost machine in one silence let another station in](bugs/832-told-stream-is-not-passed-on.md)
- [833: one stray packet at the standby made the head leave out the true stream](bugs/833-stray-at-the-standby.md)
- [834: the slower of two receivers logged flags in place of samples](bugs/834-slow-receiver-flags.md)
- [835: a majority of senders that were cut off just after flags of their own were flagged](bugs/835-paused-majority-is-flagged.md)
- [836: part of a source outlived its agent, if its keeper was killed at the same moment](bugs/836-source-outlives-agent-and-keeper.md)
- [837: two receivers that began together could follow different stations](bugs/837-receivers-begin-together.md)
- [838: a digitiser that came back under another address was refused for good](bugs/838-new-address-is-refused.md)
- [839: Another sender that gives the feed's station is logged, if it was never heard beside the feed's own](bugs/839-unheard-sender-passes-for-the-antenna.md)
- [840: Nine or more packets of another station, before the antenna's first, take the feed](bugs/840-nine-strays-first-take-the-feed.md)
- [841: a source that had left both its session and its environment outlived its agent and keeper](bugs/841-source-that-is-a-daemon-lives-on.md)
- [850: the status of a stopped folder had too few flagged rounds](bugs/850-stopped-folder-forgets-flagged-rounds.md)
- [851: a copy of etcd from before a recovery showed the original's status](bugs/851-copy-of-a-recovered-cluster.md)
- [852: with a full etcd and a dead coordinator nothing could be read](bugs/852-no-reads-with-a-full-etcd.md)
- [853: `audit --other-code` called an upgraded correlator different](bugs/853-other-code-differs-in-the-label.md)
- [854: Python's `LocalCluster` trimmed a span before it could be pinned](bugs/854-python-cluster-trims-before-the-pin.md)
- [855: a feed to a copy of etcd from before a recovery went into the original](bugs/855-feed-to-a-copy-of-a-recovered-cluster.md)
- [856: A coded feed waited for absent members, over a last batch that could not have been acknowledged](bugs/856-two-members-wait-over-an-unmarked-batch.md)
- [857: Among five machines, `import` could end with its checkpoint on two disks](bugs/857-import-among-five-ends-with-two-copies.md)
- [858: `drain` exited 1 over lost rounds that the machine never had](bugs/858-drain-gives-up-over-rounds-that-it-never-had.md)
- [859: Just after `recover`, a status could be of no run, with no counts](bugs/859-status-across-the-end-of-a-recovery.md)
- [860: A damaged file of marks can hold a coded feed up after a power cut](bugs/860-damaged-marks-hold-a-coded-feed-up.md)
- [861: Output that one original disk brings back counts as saved before it has a second copy](bugs/861-returning-disk-counts-as-saved-at-once.md)
- [880: one stray packet at the head, before the digitiser began, barred the true station for good](bugs/880-stray-at-the-head.md)
- [881: a feed that waited on a copy of etcd went into the original, if that had had no coordinator for a moment](bugs/881-feed-to-a-copy-believes-an-orphan.md)
- [882: a new standby let its socket overflow while it waited to hear from a stalled head](bugs/882-new-standby-drops-packets.md)
- [883: A large checkpoint took the last room, and a run that would have fitted stood for good](bugs/883-checkpoint-takes-the-logs-last-room.md)
- [884: A capture that was given again logged a station that began after the feed's end](bugs/884-resumed-capture-takes-a-later-station.md)
- [885: Pinned output that lost every copy was not computed again, if the pin had no record](bugs/885-pin-with-no-record-is-not-recomputed.md)
- [886: An export of a run with no record in its retained rounds did not name those that it left out](bugs/886-export-with-no-record-names-nothing.md)
- [887: On an empty etcd with no agent up, a command with no `--run` says that there is no observation](bugs/887-read-on-an-empty-etcd-says-no-observation.md)
- [891: A coordinator that could send but not hear sometimes stopped the graph for 0.7 s](bugs/891-deaf-coordinator-is-replaced-late.md)
- [892: The simulator's referee failed on a fork that the cluster had just dropped](bugs/892-referee-asks-for-a-dropped-fork.md)
- [900: Among five machines, a checkpoint on two disks stood in for trimmed input](bugs/900-checkpoint-on-two-disks-stands-in-for-input.md)
- [901: A fork's feed stayed closed for ever, though every disk was there](bugs/901-fork-stays-closed.md)
- [902: The status of a stopped folder counted rounds that were never acknowledged](bugs/902-stopped-folder-counts-unacknowledged-rounds.md)
- [903: `status --dir` refused a folder whose first `run` had been killed](bugs/903-no-status-of-a-killed-first-run.md)
- [904: A drain deleted the third copy of input while other machines were away](bugs/904-drain-deletes-the-third-copy.md)
- [905: The room that was set aside for checkpoints stopped a run that would have fitted](bugs/905-reserve-stops-a-run-that-fits.md)
- [906: No room is set aside on a disk that another program fills while no log is written](bugs/906-no-room-set-aside-on-a-disk-filled-at-once.md)
- [907: Agents that shared a disk each set room aside, until none could write a log](bugs/907-agents-on-one-disk-starve-each-other.md)
- [908: A deaf standby that was cut off from a sound head had that set aside, and samples were lost](bugs/908-deaf-standby-puts-the-head-out.md)
- [909: No alert held while etcd was full](bugs/909-no-alert-while-etcd-is-full.md)
- [910: Several small snapshots took the last room, as one large one had](bugs/910-small-checkpoints-take-the-logs-last-room.md)
- [911: On small disks, a graph that races to catch up can leave no room for its next checkpoint](bugs/911-kept-checkpoints-take-the-next-ones-room.md)
- [912: a sender's other polarisation stood in for the feed's, after both had sent one idle pattern](bugs/912-idle-pattern-makes-two-streams-one.md)
- [913: A standby that was cut off from the head was called warm until its hold was full](bugs/913-standby-with-a-nearly-full-hold-is-warm.md)
- [914: The first snapshot of a large checkpoint passed for a small one, and took the logs' last room](bugs/914-first-snapshot-passes-for-small.md)
- [915: a feed to a copy of etcd went into the original, if that one's etcd was down](bugs/915-copy-made-while-etcd-is-down.md)
- [916: one stray packet before the digitiser began barred the true station at every receiver](bugs/916-stray-at-both-receivers.md)
- [917: a majority of receivers that were paused just after an invalid frame were flagged](bugs/917-majority-paused-after-invalid-frames.md)
- [918: two VDIF streams of one sender and station were mixed](bugs/918-vdif-of-two-ports-is-mixed.md)
- [919: the slower of two receivers flagged a clean frame after 2 s of saturation](bugs/919-slow-receiver-flags-after-saturation.md)
- [920: another station was logged as the feed's, after all its receivers had started again in a silence](bugs/920-station-is-forgotten.md)
- [921: a lost machine had a recording flagged, if `receive --pcap` or `vdif` read it](bugs/921-lost-machine-flags-a-capture.md)
- [922: a capture was dropped from where its host's clock had been set back](bugs/922-capture-with-a-clock-set-back.md)
- [923: `receive --pcap` exited 0 with most of its capture unlogged](bugs/923-receive-exits-0-half-way.md)
- [924: a change of command ended a user's own receiver and its standby together](bugs/924-own-receivers-restart-together.md)
- [925: a reader of a copy printed the original's rounds, after that one's etcd and coordinator had paused](bugs/925-reader-of-a-copy-believes-orphans.md)
- [926: one stage's flush-to-zero changed another's bytes in `reference` and in an archive's audit](bugs/926-flush-to-zero-changes-another-stage.md)
- [927: a new attendant flagged a paused majority, if their earlier rounds had been trimmed](bugs/927-new-attendant-with-a-short-retention.md)
- [928: With only two of five or more machines up, no new input is taken](bugs/928-two-of-five-take-no-input.md)
- [929: the coordinator could crash when a disk's plan named machines that it did not know](bugs/929-coordinator-crashes-at-a-new-machine.md)
- [930: an outage in a stream's first half second gave the feed to another station](bugs/930-early-outage-gives-the-feed-away.md)
- [931: a sender's other polarisation, first heard in a gap, became the feed's stream](bugs/931-other-polarisation-in-a-gap.md)
- [932: a capture was dropped after its clock had been set back and its stream then turned to another address](bugs/932-clock-step-and-a-new-address.md)
- [933: a change of command lost samples if `receive` came after a slow step](bugs/933-slow-start-passes-for-mute.md)
- [935: An old disk was believed by `recover` if its machine had served for a moment](bugs/935-served-once-counts-as-never-restarted.md)
- [936: An old disk was believed by `recover` before the closed runs had been checked](bugs/936-old-disk-believed-before-closed-runs-are-checked.md)
- [937: `export` signed half of a run as the whole, after a recovery](bugs/937-export-of-a-done-run-ends-too-early.md)
- [938: A stage that lacked memory everywhere was tried again and again, while another part crept on behind it](bugs/938-short-stage-ahead-of-a-slow-part.md)
- [939: tens of thousands of scattered rounds, lost from every copy of a feed, held each coordinator up in turn](bugs/939-scattered-loss-holds-the-coordinator.md)
- [940: A run whose large output was trimmed past its last checkpoint could not be exported](bugs/940-large-output-past-its-checkpoint-is-not-exported.md)
- [941: `export` wrote outside the archive, through a link](bugs/941-export-writes-through-links.md)
- [942: A cluster that was broken into got its plugin trusted, and run beside the signing key](bugs/942-link-makes-a-plugin-trusted.md)
- [943: a run with `--retain` stood when exactly two of five disks had room](bugs/943-third-checkpoint-copy-is-never-asked-for.md)
- [944: the checker could report wrong bytes that were right](bugs/944-checker-counts-a-negative-sending.md)
- [945: another station at the start of a second capture cost the antenna's samples](bugs/945-strays-flag-the-start-of-a-capture.md)
- [946: a resumed capture went on with another station, if that was ahead or lasted longer](bugs/946-resumed-capture-takes-the-station-ahead.md)
- [947: four wrong stamps in a night barred one of a SPEAD stream's addresses](bugs/947-dealt-heaps-are-barred-by-four-stamps.md)
- [948: A second SPEAD stream with the same digitiser's number is logged for a moment, if it is ahead](bugs/948-spead-ahead-is-mixed-in.md)
- [949: with the feed at `--until`, a capture that it lacked exited 0](bugs/949-until-hides-an-unlogged-capture.md)
- [950: a change of command to where the packets had been turned lost 10 s more](bugs/950-change-to-a-new-address-waits.md)
- [951: one stray from the future made a capture that was logged already exit 2](bugs/951-one-stray-fails-a-logged-capture.md)
- [952: a capture whose clock was ahead had stamps that jumped believed](bugs/952-capture-believes-stamps-that-jump.md)
- [953: A source under `su -` outlives its agent and keeper, if those are killed together](bugs/953-source-under-su-lives-on.md)
- [954: A second change of command, just before the first one's 30 s were over, lost samples](bugs/954-second-change-gets-no-time.md)
- [955: The simulator took a rightful refusal for a wrong one](bugs/955-referee-misses-a-wait-for-a-disk.md)
- [956: A file of marks that could not be read counted as having none](bugs/956-unreadable-marks-count-as-none.md)
- [957: Kept checkpoints that could not be read when a run was opened stayed unknown](bugs/957-records-unreadable-at-a-start.md)
- [963: A run with `--retain` could take no checkpoint on full disks, and stood for good](bugs/963-no-checkpoint-on-full-disks.md)
- [964: Two outputs filled the disks before any log had a whole file to trim](bugs/964-outputs-share-one-file-of-room.md)
- [965: A log on two full disks left out the third machine, which had room](bugs/965-full-pair-leaves-out-the-third-machine.md)
- [966: The repair of last copies took the last room, and the run stood for good](bugs/966-last-copies-take-the-last-room.md)
- [967: A write that waited for room kept its replica from being trimmed](bugs/967-waiting-write-blocks-trimming.md)
- [968: A checkpoint of over 2 MiB has no room on disks that are wholly full](bugs/968-large-checkpoint-has-no-room-on-full-disks.md)
- [971: the tests' lab could give etcd one port twice](bugs/971-lab-gives-one-port-twice.md)
- [972: a read of copies with much scattered damage shook hands at every gap](bugs/972-a-handshake-at-every-gap.md)
- [973: on slow disks `import` could end before its first checkpoint was on any](bugs/973-import-ends-before-its-checkpoint-is-on-disk.md)
- [981: an antenna that ended early in a shared recording was never flagged](bugs/981-antenna-that-ends-early-is-never-flagged.md)
- [982: a capture of two interfaces lost packets](bugs/982-capture-of-two-interfaces.md)
- [983: some streams that had been heard beside a feed's own were still logged after a restart](bugs/983-rivals-that-were-not-barred.md)
- [984: a command that was replaced before it had printed went on, and its frames were logged](bugs/984-replaced-command-goes-on.md)
- [985: a change from `receive` to a receiver that says nothing of its warmth lost samples](bugs/985-change-to-a-mute-receiver.md)
- [986: a few stray packets before the digitiser began still barred the true station](bugs/986-stray-burst-bars-the-station.md)
- [987: one stream that was sent to two addresses, or turned to another, was flagged](bugs/987-one-stream-at-two-addresses.md)
- [988: a new attendant flagged a paused majority whose last second had been invalid](bugs/988-new-attendant-after-invalid-frames.md)
- [989: `receive --pcap` exited 0 after SIGTERM, with most of its capture unlogged](bugs/989-interrupted-capture-exits-0.md)
- [990: a source that had cleared its environment outlived its agent and keeper](bugs/990-source-without-an-environment.md)
- [991: after a stream had been turned to another address, its sender's other polarisation was mixed in](bugs/991-third-address-after-a-turn.md)
- [992: a sender's other polarisation, first heard in a long silence, was logged as the feed's](bugs/992-other-polarisation-in-a-long-silence.md)
- [993: A VDIF stream that is turned to another address, with no overlap, is left out](bugs/993-turned-stream-is-left-out.md)
- [994: a sender's other polarisation stood in for the feed's, after both had been muted](bugs/994-muted-streams-agree.md)
- [995: A capture that was given again logged another host with the feed's station](bugs/995-resumed-capture-takes-another-sender.md)
- [996: A fork took along a pin on rounds that were still to come, and the run trimmed them](bugs/996-fork-takes-a-pin-on-rounds-to-come.md)
- [997: A fork takes a pin along if the run has trimmed the start of its span](bugs/997-pin-whose-start-was-trimmed-is-dropped.md)
- [998: A capture that is given again may log its sender's other stream](bugs/998-resumed-capture-takes-another-address.md)
- [1101: The status of a stopped folder counted rounds that were on one disk](bugs/1101-stopped-folder-counts-one-disk.md)
- [1102: A head that had only paused ended the one receiver that had the samples](bugs/1102-paused-head-loses-its-samples.md)
- [1103: Status showed fewer rounds after a restart than the stopped folder had](bugs/1103-count-falls-when-a-folder-restarts.md)
- [1150: A sound coordinator is deposed when all the other agents restart](bugs/1150-lone-coordinator-is-deposed.md)
- [1151: A run that is stopped while an output catches up gets ahead of its rate](bugs/1151-stopped-run-outruns-its-rate.md)
- [1200: Acknowledged rounds were replaced by another history's, with every disk intact](bugs/1200-forced-seal-replaced-acknowledged-rounds.md)
- [1201: A delayed, interrupted order undid the next](bugs/1201-interrupted-order.md)
- [1202: A guest's saved output was replaced when its host forked](bugs/1202-guest-lost-saved-output-in-a-fork.md)
- [1203: With the other racks full, every copy ended in one rack, under a safe status](bugs/1203-all-copies-end-in-one-rack.md)
- [1204: Two guests' pins shared one on the host](bugs/1204-guests-pins-share-a-name.md)
- [1205: A refused `pin` of a guest removed the pin that was there](bugs/1205-refused-pin-removes-a-pin.md)
- [1206: `feed --vdif` acknowledged a file of which it had logged nothing](bugs/1206-feed-acknowledges-a-dropped-file.md)
- [1207: A pause of the head's agent lost samples that its receiver held](bugs/1207-paused-agent-loses-live-samples.md)
- [1208: A receiver with a short hold dropped samples while it waited for its standby](bugs/1208-short-hold-overflows.md)
- [1209: A stream in several files lost samples at each seam, with exit code 0](bugs/1209-samples-are-lost-at-each-seam.md)
- [1210: Packets that had come by both of two paths were flagged](bugs/1210-packet-of-both-paths-is-flagged.md)
- [1211: A guest's records filled the disks, and its host stood](bugs/1211-guests-records-fill-the-disks.md)
- [1212: A guest's pin of rounds to come stopped its host's trimming](bugs/1212-guests-pin-to-come.md)
- [1213: The repair of an old run stopped the live one](bugs/1213-old-runs-repair-stops-the-live-one.md)
- [1214: A feed filled the small racks, and the run stood](bugs/1214-feed-fills-the-small-racks.md)
- [1215: A run with a large state stood on full disks](bugs/1215-large-state-stands-on-full-disks.md)
- [1216: An archive in a group's folder started its sources, and its plugins needed no signature](bugs/1216-sticky-archive-starts-its-sources.md)
- [1230: A bound changed the bytes of a guest](bugs/1230-bounds-change-a-late-start.md)
- [1231: A large state in shared memory was saved torn](bugs/1231-shared-state-is-saved-torn.md)
- [1232: A time named other rounds of a guest once its host had resumed](bugs/1232-times-of-a-guest.md)
- [1233: Two streams of one host were logged as a mixture](bugs/1233-two-streams-of-one-host-are-mixed.md)
- [1234: Bytes that were no samples were logged from a damaged VDIF frame](bugs/1234-cut-vdif-frame-is-logged.md)
- [1235: VDIF of half the feed's rate was squeezed into the first half of each second](bugs/1235-half-the-rate-is-squeezed.md)
- [1236: a second correlation observed a scan that had been cancelled](bugs/1236-a-cancelled-scan-came-back.md)
- [1237: a replay put orders by channel at other frequencies](bugs/1237-channel-orders-moved.md)
- [1238: wider channels forgot masks, and spread one narrow gain](bugs/1238-wider-channels-forgot-masks.md)
- [1239: a late start let a carrier past the kurtosis flagger](bugs/1239-a-late-start-let-a-carrier-in.md)
- [1240: a bright burst was too faint in a beam](bugs/1240-a-bright-burst-was-too-faint.md)
- [1241: the kurtosis flagger took out a narrow line](bugs/1241-kurtosis-flagged-a-narrow-line.md)
- [1242: `ms` saved only the first sub-band](bugs/1242-ms-saved-part-of-the-band.md)
- [1243: a recorrelated beam missed its span](bugs/1243-a-beam-missed-its-span.md)
- [1244: a dump that was fed back gave other frames](bugs/1244-a-dump-was-not-exact.md)
- [1245: ITRF offsets of a row from east to west passed for east, north and up](bugs/1245-itrf-offsets-pass-for-local.md)
- [1246: A layout's columns were taken for others](bugs/1246-layout-is-read-one-column-off.md)
- [1247: A map grid with the titles east and north was taken for metres from the site](bugs/1247-map-grid-passes-for-local.md)
- [1248: Sound VDIF with an odd number of real samples in a frame was called damaged](bugs/1248-odd-vdif-is-called-damaged.md)
- [1260: A read of lost rounds waited for a forgotten machine](bugs/1260-read-of-lost-rounds-waits-for-good.md)
- [1261: Two lost machines took every node back to round 0](bugs/1261-two-lost-machines-mean-round-0.md)
- [1262: A guest's checkpoint survived fewer losses than its input](bugs/1262-guests-checkpoint-has-too-few-copies.md)
- [1263: `receive` logged nothing from an open pipe, and ignored SIGTERM](bugs/1263-receive-blocks-on-a-pipe.md)
- [1264: A stage that crashed in every large save never failed its run](bugs/1264-crash-in-a-large-save.md)
- [1265: The follower of a failed graph exited 0, short](bugs/1265-follower-of-a-failed-run.md)
- [1266: an unfinished scan's set got its final name](bugs/1266-an-unfinished-scan-got-its-name.md)
- [1267: Python could not read a guest from its start, nor `read` a late replay](bugs/1267-reading-from-a-late-start.md)
- [1268: A feed was never trimmed again if its head restarted after its sender had finished](bugs/1268-feed-is-never-trimmed-again.md)
- [1269: A link-local IPv6 address could not be listened on](bugs/1269-link-local-address.md)
- [1270: The last rounds of a failed run cannot be audited, nor its archive imported](bugs/1270-failed-run-cannot-be-audited.md)
- [1271: Guests failed after a restore that lost nothing](bugs/1271-guests-failed-after-a-harmless-restore.md)
- [1300: A folder that had lost its label was taken by any machine](bugs/1300-folder-without-a-label-lost-its-copies.md)
- [1301: A loss of rounds that had outlasted another history's trim was called a trim](bugs/1301-loss-before-a-gap-was-called-a-trim.md)
- [1302: Five limits of recovery that were examined as bugs](bugs/1302-what-two-histories-cannot-give.md)
- [1320: One dump removed the pin of another](bugs/1320-two-dumps-share-a-pin.md)
- [1321: A guest could not be audited within a pin of its host](bugs/1321-guest-in-its-hosts-pin.md)
- [1322: A resumed recording stayed behind UTC, and a guest from now saved nothing](bugs/1322-resumed-recording-stays-behind.md)
- [1340: A seal took in rounds that only one rack had](bugs/1340-seal-counts-machines-and-not-racks.md)
- [1341: A failed run, or one with no end, took the room that another needed](bugs/1341-failed-run-takes-anothers-room.md)
- [1342: A slow path was found one pause too late](bugs/1342-slow-path-is-found-a-pause-late.md)
- [1360: A capture exited 0 though the feed lacked some of its samples](bugs/1360-capture-succeeds-with-samples-unlogged.md)
- [1361: A receiver flagged an outage for which the other had the samples](bugs/1361-outage-is-conceded-too-soon.md)
- [1362: A recording that was submitted over a minute after its start logged nothing](bugs/1362-late-submission-logs-nothing.md)
- [1363: A changed source command that got no samples replaced the one that did](bugs/1363-deaf-command-replaces-a-working-one.md)
- [1380: a replay took another start or frequency](bugs/1380-a-replay-took-another-band.md)
- [1381: a slew was summed into the scan before it](bugs/1381-a-slew-was-summed.md)
- [1382: `correct delay=` reset the rate](bugs/1382-a-delay-reset-the-rate.md)
- [1383: an order reached another antenna in a graph that kept only some](bugs/1383-an-order-reached-another-antenna.md)
- [1384: `beam` made values up](bugs/1384-a-beam-made-values-up.md)
- [1385: a far beam's fringe was ignored](bugs/1385-a-far-beams-fringe-was-ignored.md)
- [1386: small errors were neither right nor flagged](bugs/1386-small-errors-of-the-science.md)
- [1387: a beam's file ended before `--to`](bugs/1387-a-beams-file-ended-early.md)
- [1388: a file that was added to an archive passed for a leftover](bugs/1388-added-file-passed-for-a-leftover.md)
- [1389: `read` failed on a non-blocking pipe](bugs/1389-read-failed-on-a-non-blocking-pipe.md)
- [1390: a telescope was put on another's site](bugs/1390-a-telescope-was-put-on-anothers-site.md)
- [1391: `--sample-rate` took no exponent](bugs/1391-sample-rate-took-no-exponent.md)
- [1392: the kurtosis flagger takes out a line under 1 kHz wide](bugs/1392-line-under-a-kilohertz-is-flagged.md)
- [1393: a weighted mean of very short integrations is low](bugs/1393-weighted-mean-is-low.md)
- [1400: Output that is computed again replaces saved rounds with other bytes](bugs/1400-recomputation-replaces-saved-rounds.md)
- [1401: Snapshots use up an agent's descriptors, and it exits](bugs/1401-snapshots-use-up-descriptors.md)
- [1402: A lack of descriptors passes for the loss of every copy](bugs/1402-lack-of-descriptors-passes-for-loss.md)
- [1403: A node reaps its stage's own children](bugs/1403-node-reaps-its-stages-children.md)
- [1404: A debugger on a node stops the run, or hangs the agent](bugs/1404-debugger-holds-a-node-or-its-agent.md)
- [1405: A partition between two groups of machines is not routed round](bugs/1405-partition-between-groups-passes-for-overload.md)
- [1406: An agent that cannot start a thread aborts](bugs/1406-agent-aborts-without-a-thread.md)
- [1407: One short machine fails a run at its start](bugs/1407-one-short-machine-fails-a-new-run.md)
- [1420: a recording that begins before the graph's start is flagged as silent](bugs/1420-recording-that-begins-early-is-flagged.md)
- [1421: `ms` says that a pinned span was trimmed](bugs/1421-ms-refuses-a-pinned-span.md)
- [1422: a full disk aborts `ms`, and that or SIGKILL can ruin the whole set](bugs/1422-full-disk-ruins-a-set.md)
- [1423: a guest whose `--from` lies ahead raises the critical TidelockStalled](bugs/1423-waiting-guest-is-called-stalled.md)
- [1424: in a capture of the whole array, other digitisers' SPEAD heaps push a station's own out](bugs/1424-other-digitisers-push-heaps-out.md)
- [1425: a source that fails again while it catches up has its recording flagged](bugs/1425-source-that-fails-twice-is-flagged.md)
- [1426: with a `--patience` of over 2 s, an antenna that returns loses its first samples to flags](bugs/1426-patience-outlasts-the-trail.md)
- [1427: `ms` cannot be started again, and with `--from` gives the rest of a scan its final name](bugs/1427-restarted-ms-names-half-a-scan.md)
- [1428: while etcd is down, an antenna that returns in time loses samples to flags](bugs/1428-return-without-etcd-is-flagged.md)
- [1440: A stopped guest's pinned output is not computed again once its host has trimmed past the guest's end](bugs/1440-stopped-guests-pin-is-not-mended.md)
- [1441: None of a replay's output is computed again once its first round of input is trimmed](bugs/1441-replay-is-not-mended-once-its-start-is-trimmed.md)
- [1442: The export of a whole guest does not name the saved rounds that it leaves out because the host has trimmed their input](bugs/1442-guests-export-omits-output-unnamed.md)
- [1443: A replay of a span through the run's own graph gives other bytes if a bound has been raised](bugs/1443-raised-bound-changes-a-replay.md)
- [1444: A guest that begins late and ends before its first checkpoint cannot be exported](bugs/1444-short-guest-cannot-be-exported.md)
- [1445: An ended replay's output is not computed again while its three machines are away](bugs/1445-replay-waits-for-absent-holders.md)
- [1446: A guest cannot be pinned if its host has trimmed those rounds of a feed that the guest does not follow](bugs/1446-another-feed-bars-a-guests-pin.md)
- [1460: Erased output is computed again with other bytes](bugs/1460-erased-output-returns-with-other-bytes.md)
- [1470: A VDIF thread that falls silent loses its last 64 frames](bugs/1470-silent-thread-loses-its-last-frames.md)
- [1471: With `--until`, files out of order are lost with exit code 0](bugs/1471-until-hides-files-out-of-order.md)
- [1472: A capture of half the rate is logged at the wrong times, with exit code 0](bugs/1472-capture-of-half-the-rate-succeeds.md)
- [1473: Invalid VDIF frames overtake valid ones that wait for the check of the rate](bugs/1473-invalid-frames-overtake-valid-ones.md)
- [1474: A comment shifts a layout's columns](bugs/1474-comment-shifts-a-layout.md)
- [1475: A comment that agrees with a schedule, gains or a layout has the file refused](bugs/1475-comment-has-a-table-refused.md)
- [1476: A header behind a `#` is still ignored in silence](bugs/1476-header-behind-a-hash-is-ignored.md)
- [1477: After stamps have stepped back, twice as many sound packets are flagged](bugs/1477-step-back-costs-later-packets.md)
- [1478: A paused head's samples are lost if the next head pauses too](bugs/1478-second-pause-loses-the-reserve.md)
- [1479: A file that comes too early in a capture is dropped, with exit code 0](bugs/1479-early-file-is-dropped.md)
- [1485: An agent that is short of descriptors exits when it lists a folder](bugs/1485-agent-exits-when-it-cannot-list-a-folder.md)
- [1486: Disks that return after a forced seal fail the run's guests for good](bugs/1486-returning-disks-fail-a-guest.md)
- [1487: After a forced seal a run stays done with its output short, and a read never ends](bugs/1487-done-run-lacks-output-after-a-forced-seal.md)
- [1488: A delayed, interrupted submission becomes the latest run, and gets the next one's frames](bugs/1488-late-submission-becomes-the-latest-run.md)
- [1500: A carrier of two levels, or one with bursts, passes for a spectral line](bugs/1500-a-carrier-of-two-levels-passes-for-a-line.md)
- [1501: `ms` gives an interrupted run's unfinished scan its final name, and then cannot go on](bugs/1501-an-interrupted-scan-gets-its-final-name.md)
- [1502: A replay's output is not computed again from pinned input, if later input is trimmed](bugs/1502-a-replays-pinned-output-is-not-made-again.md)
- [1520: A machine that was cut off deposed a sound coordinator](bugs/1520-cut-off-machine-deposes.md)
- [1521: After a rack's outage, a coordinator that was cut off did not give way](bugs/1521-an-outage-passes-for-jitter.md)
- [1530: A small run with a retention bars the repair of a last copy](bugs/1530-small-run-bars-a-last-copy.md)
- [1531: A small run with a retention stops a recording on empty disks](bugs/1531-small-run-bars-a-recording.md)
- [1532: A recording that will not fit bars its own repair on empty disks](bugs/1532-long-recording-bars-its-repair.md)
- [1533: A recording that will not fit bars the smallest replay](bugs/1533-long-recording-bars-a-replay.md)
- [1545: Two streams of one host that take turns are mixed in the feed](bugs/1545-streams-in-turns-are-mixed.md)
- [1546: An antenna with a wrong date is never flagged, and stalls the graph](bugs/1546-wrong-date-is-never-flagged.md)
- [1547: An antenna that returns for part of a round stops the flags, and the graph](bugs/1547-part-of-a-round-stops-the-flags.md)
- [1548: Units and frames in a header behind a `#` were ignored in silence](bugs/1548-units-behind-a-hash-are-ignored.md)
- [1549: VDIF frames between a lost one and a silence are flagged](bugs/1549-frames-after-a-gap-are-lost-at-a-silence.md)
- [1550: A short piped capture of half the rate is logged at the wrong times, with exit code 0](bugs/1550-short-pipe-of-half-the-rate-succeeds.md)
- [1551: `feed --vdif` drops a short file that comes too early, with exit code 0](bugs/1551-feed-drops-a-short-early-file.md)
- [1560: A connection drops its last words while the crew has its socket](bugs/1560-last-words-are-dropped.md)
- [1561: A decision is missing from status's events, and from the log](bugs/1561-decision-goes-untold.md)
- [1600: A later recording takes the room that the first has claimed](bugs/1600-later-recording-takes-the-first-ones-room.md)
- [1601: A small run with no rate bars the repair of a last copy, and stops recordings](bugs/1601-small-run-with-no-rate-bars-repairs.md)
- [1602: One of five machines is away for a while, and the recording stands for good](bugs/1602-one-of-five-away-stops-a-recording-for-good.md)
- [1603: A recording with no end takes the room for another's files, which then stands](bugs/1603-claim-for-files-collapses.md)
- [1604: An output that catches up replaces saved rounds with other bytes](bugs/1604-catching-up-replaces-saved-rounds.md)
- [1605: A head that loses only large packets is never replaced](bugs/1605-head-that-loses-large-packets-stays.md)
- [1606: The first reader ends every agent that cannot start a thread](bugs/1606-first-reader-ends-an-agent-short-of-threads.md)
- [1607: Three short machines fail a run at its start, though others are idle](bugs/1607-three-short-machines-fail-a-run.md)
- [1608: A source stays on a machine that cannot start it](bugs/1608-source-stays-on-a-short-machine.md)
- [1609: An agent that is refused memory ends](bugs/1609-agent-ends-when-short-of-memory.md)
- [1620: The set that `ms` is writing is not locked, and another program ruins it](bugs/1620-open-set-is-not-locked.md)
- [1621: In a table that is saved with tabs, an empty cell or a space moves the columns](bugs/1621-empty-cell-between-tabs-moves-columns.md)
- [1622: `ms` that is killed in a write leaves a set that crashes its readers](bugs/1622-killed-ms-leaves-a-set-that-crashes-readers.md)
- [1623: `receive` stretches a stream of twice the rate, and exits 0](bugs/1623-twice-the-rate-is-stretched.md)
- [1624: A capture exits 0 though a third of its packets were left out as malformed](bugs/1624-capture-succeeds-without-its-fragments.md)
- [1625: `ms` cannot go on once a stopped run is resumed, and says to remove the only copy](bugs/1625-ms-cannot-follow-a-resumed-run.md)
- [1626: `ms` that is started on a run with `--retain` may exit at once](bugs/1626-ms-loses-a-race-with-the-trim.md)
- [1627: Python's `feed` pads a short frame with zeros, and acknowledges it](bugs/1627-python-pads-a-short-frame.md)
- [1628: While an antenna is dead, `scan now` takes effect in the past](bugs/1628-dead-antenna-backdates-scan-now.md)
- [1629: `ms` fails on more than 20 sub-bands](bugs/1629-ms-runs-out-of-descriptors.md)
- [1630: Packets of the faster path are flagged if the slower fails as it returns](bugs/1630-faster-path-is-dropped-as-the-slower-fails.md)
- [1631: A heap that lies in two captures is lost, and both exit 0](bugs/1631-heap-is-lost-at-a-seam.md)
- [1632: A link-local IPv6 group is joined on the wrong interface](bugs/1632-link-local-group-is-joined-elsewhere.md)
- [1633: A guest that begins near round 0 has integrations from before its `--from`](bugs/1633-early-guest-repeats-integrations.md)
- [1634: `ms` that is restarted twice in a scan leaves a copy of it for good](bugs/1634-restarted-ms-leaves-copies.md)
- [1635: `ms` gives a failed run's unfinished scan its final name](bugs/1635-failed-runs-scan-gets-its-name.md)
- [1636: `feed --vdif` drops a frame that overtakes five others near the end, and exits 0](bugs/1636-frame-that-overtakes-near-the-end-is-dropped.md)
- [1637: The units of a table that astropy has saved are ignored](bugs/1637-units-of-an-astropy-table-are-ignored.md)
- [1638: A late guest's beam file begins with samples from stages that have not settled](bugs/1638-guests-beam-begins-unsettled.md)
- [1640: After one reboot, a replay's output is no longer computed again from pinned input](bugs/1640-reboot-puts-a-replays-pin-out-of-reach.md)
- [1641: A replay of a run that has forked is audited, and computed again, from the other history's input](bugs/1641-replay-takes-a-forked-runs-other-input.md)
- [1642: A guest's output is not computed again once its host has trimmed its start](bugs/1642-guests-output-is-not-made-again.md)
- [1643: A guest that has fallen out of its host's retention does not compute its pinned output again](bugs/1643-failed-guests-pin-is-not-mended.md)
- [1644: Output in the oldest third of a retention is not computed again](bugs/1644-oldest-retained-output-is-not-made-again.md)
- [1645: A delayed, interrupted `unpin` on a host undoes its guest's later `pin`](bugs/1645-late-unpin-on-a-host.md)
- [1646: A delayed, interrupted submission becomes the latest run after a recovery or a deletion](bugs/1646-late-submission-is-latest-after-a-recovery.md)
- [1647: Input that was logged as four whole copies is lost with three disks](bugs/1647-fourth-whole-copy-is-deleted.md)
- [1648: A feed was given the length of its fork, and so rounds that never were](bugs/1648-forks-length-is-taken-for-the-runs.md)
- [1660: Rounds that their record lacks are replaced while their holders are away](bugs/1660-unrecorded-rounds-are-replaced.md)
- [1661: After any power cut, a later fork bars a replay of rounds that both versions share](bugs/1661-fork-bars-a-replay-of-shared-rounds.md)
- [1662: One source that cannot be started has sound ones killed](bugs/1662-one-source-takes-the-others-down.md)
- [1663: A sound plugin's trial stands for good at the edge of a pin](bugs/1663-trial-stands-at-the-edge-of-a-pin.md)
- [1664: Large pings stop a graph that needs no large packet](bugs/1664-large-pings-stop-a-graph-of-small-frames.md)
- [1665: A guest's output within its host's pin is not computed again while its holders are away](bugs/1665-pinned-output-waits-for-absent-holders.md)
- [1675: `forget` releases a pledge that a later recovery still trusts](bugs/1675-forget-releases-a-pledge-that-a-recovery-trusts.md)
- [1676: Among seven machines a feed no longer went on when a third was back](bugs/1676-feed-of-seven-waits-for-a-fourth.md)
- [1677: Former coordinators that went on alone are taken to hide no input](bugs/1677-former-coordinators-hide-input.md)
- [1678: A recovered run goes on without a pin, and trims its rounds](bugs/1678-recovered-run-trims-past-a-hidden-pin.md)
- [1679: A group that was set aside never takes over](bugs/1679-group-set-aside-never-takes-over.md)
- [1680: A machine that has just joined releases a pledge](bugs/1680-a-spare-releases-a-pledge.md)
- [1681: A recording that is given another rate loses its room to a later one](bugs/1681-another-rate-forfeits-a-claim.md)
- [1682: A forced seal undoes a confirmed stop](bugs/1682-forced-seal-undoes-a-stop.md)
- [1690: A capture exits 0 though the packets of its second route were left out](bugs/1690-fragments-by-another-route-pass.md)
- [1691: A recording that begins over a minute early is flagged while it is read slowly](bugs/1691-slow-early-recording-is-flagged.md)
- [1692: When all pipes stall, a frame that was only overtaken is flagged](bugs/1692-stalled-pipe-loses-an-overtaken-frame.md)
- [1693: Sound tables are refused for their tabs, or for a harmless comment](bugs/1693-sound-tables-are-refused.md)
- [1694: Under some headers, an empty cell between tabs still moves the columns](bugs/1694-empty-cell-moves-a-column-under-some-headers.md)
- [1695: Python's `feed` pads a short frame in a deque, and acknowledges it](bugs/1695-python-pads-a-deque.md)
- [1696: Two bad frame numbers cost the rest of a live second, or of a capture](bugs/1696-two-bad-frame-numbers-cost-sound-packets.md)
- [1697: SIGTERM soon after a step back drops the sound packets since, with exit code 0](bugs/1697-sigterm-drops-packets-that-await-a-rival.md)
- [1710: The import of a late guest serves rounds that the guest never had](bugs/1710-import-has-rounds-before-its-guest.md)
- [1711: A run that is done before its stage's crashes fail it cannot be audited](bugs/1711-done-run-with-a-crash-cannot-be-audited.md)
- [1712: `reference` fails on a non-blocking pipe](bugs/1712-reference-fails-on-a-non-blocking-pipe.md)
- [1713: A waiting guest raises TidelockStalled if its host was fed in advance](bugs/1713-guest-with-early-input-is-called-stalled.md)
- [1714: The export of a late guest's import audits as different](bugs/1714-export-of-a-guests-import-is-different.md)
- [1720: A short capture of a slightly higher rate is logged stretched](bugs/1720-slightly-higher-rate-passes-in-a-short-capture.md)
- [1721: An idle run may not be trimmed after a burst](bugs/1721-idle-run-is-not-trimmed-after-a-burst.md)
- [1752: A log on two machines waits for the slow one, though a third is back](bugs/1752-successor-waits-for-a-slow-pair.md)
- [1790: A forked save replaced a stage's handler of SIGCHLD](bugs/1790-forked-save-replaces-a-stages-handler.md)
- [1850: Status counted rounds that were never saved, in a failure long after a recovery](bugs/1850-unsaved-records-count-long-after-a-recovery.md)
- [1900: One machine that is short of processes fails a run whose stage has threads](bugs/1900-short-machine-fails-a-threaded-stage.md)
- [1901: A stage's wait() reaps the copy that saves it, and other bytes are saved](bugs/1901-stage-reaps-the-copy-that-saves-it.md)
- [1902: A rack that is cut off takes over, and the run stands](bugs/1902-cut-off-rack-takes-over.md)
- [1903: A coordinator that is cut off from most workers stays, and the run stands](bugs/1903-coordinator-keeps-too-few-workers.md)
- [1904: A partition is settled in favour of a full disk, and the run stands](bugs/1904-partition-favours-a-full-disk.md)
- [1905: A source stays on a machine that can start only its keeper](bugs/1905-source-stays-where-only-its-keeper-starts.md)
- [1906: Three machines that are short of memory fail a run, though others are idle](bugs/1906-three-small-machines-fail-a-run.md)
- [1907: The slow head of a run's only feed is never replaced](bugs/1907-only-feeds-slow-head-stays.md)
- [1908: An output's head that loses only large packets is never replaced](bugs/1908-outputs-head-that-loses-large-packets-stays.md)
- [1909: A pin keeps output that cannot be computed again, and that then bars a drain](bugs/1909-pins-first-output-cannot-be-made-again.md)
- [1910: A thin feed hides that its head's other feed commits nothing](bugs/1910-thin-feed-hides-a-stalled-one.md)
- [1911: One source that lacks descriptors has sound ones killed](bugs/1911-source-short-of-descriptors-has-others-killed.md) **(open)**
- [1912: A pool of threads that aborts on one short machine still fails the run](bugs/1912-thread-pool-aborts-on-a-short-machine.md)
- [1920: A sound recording is flagged while its first second is read slowly](bugs/1920-slow-recordings-first-second-is-flagged.md)
- [1921: A stream that marks the end of each second invalid is dropped whole](bugs/1921-blanked-stream-is-dropped.md)
- [1922: A failure in the cluster makes `scan now` take effect in the past](bugs/1922-outage-backdates-scan-now.md)
- [1923: A file of gains puts the next scan off](bugs/1923-file-of-gains-puts-a-scan-off.md)
- [1924: A dump that is waiting overwrites another's finished files](bugs/1924-two-dumps-spoil-a-file.md)
- [1925: One antenna's flags put a guest `--from now` off](bugs/1925-one-antenna-puts-a-guest-off.md)
- [1926: A wrong sample rate passes for a whole night](bugs/1926-wrong-rate-passes-for-good.md)
- [1927: One bad frame number ends `feed --vdif`](bugs/1927-one-bad-frame-number-ends-a-recording.md)
- [1928: A run that is stopped before its stage's crashes fail it cannot be audited](bugs/1928-stopped-run-with-a-crash-cannot-be-audited.md)
- [1929: Python's `feed` still pads a short frame, and acknowledges it](bugs/1929-python-pads-nested-rows.md)
- [1930: After an outage in a capture, a few late packets cost the sound ones, with exit code 0](bugs/1930-late-packets-spoil-a-jumps-trial.md)
- [1931: Two `operate` commands, each with a missing antenna, wait for each other](bugs/1931-two-operators-wait-for-each-other.md)
- [1932: `ms` gives the rest of a scan its final name if it comes from a pipe](bugs/1932-piped-ms-names-half-a-scan.md)
- [1933: An audit of an interrupted recording's folder starts its receivers, and deletes the night](bugs/1933-audit-deletes-an-interrupted-night.md)
- [1934: `operate` exits 0 though it refused an order](bugs/1934-operate-forgets-a-refused-order.md)
- [1940: A guest's export has the input of its host's other version](bugs/1940-guests-export-has-the-other-versions-input.md)
- [1941: A fork bars a guest of rounds that both versions share](bugs/1941-fork-bars-a-guest-of-shared-rounds.md)
- [1942: A recording reopens short beside a guest that has used later rounds](bugs/1942-guests-output-is-no-evidence.md)
- [1943: After a restart, a guest misses that its host was sealed short](bugs/1943-restarted-guest-misses-a-short-seal.md)
- [1944: Deleting a fork gives its checkpoints to the run](bugs/1944-deleted-forks-checkpoints-go-to-the-run.md)
- [1945: The last release opens a new folder, and spoils its late guests](bugs/1945-last-release-spoils-a-new-folder.md)
- [1946: An agent with --no-encrypt joins a cluster that encrypts](bugs/1946-agent-without-a-cipher-joins.md)
- [1947: An ended guest is audited on other input while its host's fork is compared](bugs/1947-ended-guest-is-audited-during-a-comparison.md)
- [1960: The first seconds of a new sample rate are logged at the old one](bugs/1960-first-seconds-of-a-new-rate-are-logged.md)
- [1961: A stream whose rate falls during the night is logged at the wrong times for good](bugs/1961-lower-rate-in-the-night-goes-unseen.md)
- [1962: A packet that is overtaken by many across two files is flagged](bugs/1962-packet-far-overtaken-at-a-seam-is-flagged.md)
- [1963: A source with a wrong date stalls a run that was submitted after its start](bugs/1963-wrong-date-stalls-a-late-run.md)
- [1965: A feed that waits loses the sky](bugs/1965-feed-that-waits-loses-the-sky.md)
- [1966: A run that waits keeps its port from a new run](bugs/1966-waiting-run-keeps-the-port.md)
- [1970: A comment such as `# in feet` is ignored](bugs/1970-unit-with-no-subject-is-ignored.md)
- [1971: A `#` in a spreadsheet's cell drops the rest of its row](bugs/1971-spreadsheets-hash-starts-a-comment.md)
- [1972: A beam cannot be named for a northern pulsar](bugs/1972-northern-pulsar-is-no-name-for-a-beam.md)
- [1973: A leap second during a run is not in its times](bugs/1973-leap-second-is-not-in-the-times.md)
- [1974: Two `ms` with one `--to` ruin each other's set](bugs/1974-two-ms-ruin-one-set.md)
- [1980: A disk that returns after `seal --accept-loss` closes the feed](bugs/1980-returning-disk-closes-a-feed.md)
- [1981: A sound snapshot on disk is replaced by one that has rotted in memory](bugs/1981-sound-snapshot-is-replaced-by-a-rotten-one.md)
- [1985: An etcd from before a fork brings its run back empty, and the fork is deleted](bugs/1985-old-etcd-deletes-a-fork.md)
- [1986: A replay that trimming has overtaken is accepted, and then fails](bugs/1986-overtaken-replay-is-accepted.md)
- [1987: A sound machine is set aside for missing one that is silent](bugs/1987-sound-machine-blamed-for-a-silent-one.md)
- [1988: Reports pile up in the kernel, and a log stays closed for minutes](bugs/1988-reports-pile-up-in-the-kernel.md)
- [1989: A read waits for output that cannot be computed again](bugs/1989-read-waits-for-output-whose-input-is-lost.md)
- [2010: An idle run cannot be exported after a burst](bugs/2010-idle-run-cannot-be-exported.md)
- [2011: An idle run cannot be audited after a burst](bugs/2011-idle-run-cannot-be-audited.md) **(open)**
- [2012: Python's `feed` refuses a buffer of characters that has a zero](bugs/2012-python-refuses-a-buffer-with-zeros.md)
- [2013: A stage that calls `freopen` on `stdout` crashes](bugs/2013-freopen-crashes-a-stage.md)
- [2014: What a killed `ms` leaves on NFS makes the next one fail](bugs/2014-leftover-bars-ms-on-nfs.md)
- [2015: A run fails when its machine dies, if the next three are short of memory](bugs/2015-three-small-machines-fail-a-running-run.md)
- [2016: After a fork, a feed that a guest does not read bars it](bugs/2016-another-feed-bars-a-guest-of-shared-rounds.md)
- [2017: Two agents with --no-encrypt take over a cluster that encrypts](bugs/2017-agents-without-a-cipher-take-over.md) **(open)**
- [2018: `--help` and `--version` print nothing on a full pipe that does not block](bugs/2018-help-is-lost-on-a-full-pipe.md)
- [2030: A receiver logs the spool of another station](bugs/2030-spool-of-another-station.md)
- [2031: A receiver with `--dir` gives up after its hold, though it has a spool](bugs/2031-receiver-leaves-a-stopped-folder.md)
- [2032: A stop makes the cluster forget where a spool is](bugs/2032-stop-forgets-a-spool.md)
- [2033: Lone packets are not fetched from the standby's spool](bugs/2033-lone-packets-after-a-wait.md)
- [2035: A deaf receiver is not replaced while its feed waits](bugs/2035-deaf-stand-in.md)
- [2036: A mistyped command deletes the spool](bugs/2036-mistyped-command-deletes-a-spool.md)
- [2037: An agent's restart while its spool is being logged loses the rest](bugs/2037-restart-while-a-spool-is-logged.md)
- [2038: A short spool is not awaited for ten seconds](bugs/2038-short-spool-is-not-awaited.md)
- [2039: The waits for a standby add up, so a flapping antenna falls ever further behind](bugs/2039-waits-for-a-standby-add-up.md)
- [2040: A former source that dies leaves its spool unlogged](bugs/2040-former-receiver-is-not-restarted.md)
- [2041: A power cut loses the earlier of two spools](bugs/2041-power-cut-loses-the-first-spool.md)
- [2050: `recover` called an etcd current that had just been put back](bugs/2050-recover-calls-an-old-etcd-current.md)
- [2060: A sound table is refused for a comment about something that is in no column](bugs/2060-unit-of-something-else-refuses-a-table.md)
- [2061: After an earlier outage, one silent antenna cuts a guest `--to now` short](bugs/2061-old-flags-cut-a-guest-short.md)
- [2062: In a recording of under ten minutes ago, `scan now` is put off to the clock's time](bugs/2062-scan-now-in-a-fresh-recording.md)
- [2063: Two carriers that drift, or one with a hum, pass the flagger whole](bugs/2063-drifting-carriers-pass-for-a-line.md)
- [2064: A recording that lacks the end of each second is refused whole](bugs/2064-recording-without-each-seconds-end-is-refused.md)
- [2065: A digitiser of 4 bits that saturates at -7 and +7 loses 7% of the flux](bugs/2065-clipping-at-7-costs-flux.md)
- [2066: The beam of a guest that begins near round 0 lacks the start of its span](bugs/2066-early-guests-beam-lacks-its-start.md)
- [2067: A comment such as `# positions in feet (accuracy 0.1)` is ignored](bugs/2067-a-word-nearby-hides-a-unit.md)
- [2080: Two sides of a partition depose each other for ever](bugs/2080-two-sides-depose-each-other.md)
- [2081: A coordinator that hears both sides keeps the lone rack at work](bugs/2081-lone-rack-is-kept-at-work.md)
- [2082: A disk that fills during a partition keeps a sound machine aside](bugs/2082-disk-fills-in-a-partition.md)
- [2083: An orderly shutdown drops a plugin's fingerprints](bugs/2083-shutdown-drops-fingerprints.md)
- [2084: A replay replaces saved rounds whose sound copy is only away](bugs/2084-replay-vouches-for-itself.md)
- [2100: A sound head is set aside when the other members receive slowly](bugs/2100-sound-head-is-blamed-for-slow-members.md)
- [2200: A checkpoint's signal interrupts a stage's poll(), and other bytes are saved](bugs/2200-checkpoint-interrupts-a-stages-call.md)
- [2201: A stage that throws when a thread cannot start still fails the run](bugs/2201-stage-that-throws-on-a-short-machine-fails-the-run.md)
- [2202: A recording that is lengthened takes the room that another has claimed](bugs/2202-lengthened-recording-takes-anothers-room.md)
- [2203: A replay's whole records replace saved rounds whose sound copy is only away](bugs/2203-replays-records-vouch-for-it.md)
- [2204: A guest stands on a machine that loses only large packets](bugs/2204-guest-stays-where-large-packets-are-lost.md)
- [2205: Trimming stops under a clean status if a machine loses only large packets](bugs/2205-trimming-stops-where-large-packets-are-lost.md)
- [2220: After any flag, a `missing` antenna is flagged as far as the furthest antenna](bugs/2220-missing-antenna-is-flagged-too-far.md)
- [2221: After an earlier outage, two `operate` commands still wait for each other](bugs/2221-two-operators-wait-after-an-outage.md)
- [2222: A drain gives up the spool of a stopped run](bugs/2222-drain-gives-up-a-stopped-runs-spool.md)
- [2223: A receiver that cannot start is not replaced while its feed waits](bugs/2223-failing-stand-in-is-not-replaced.md)
- [2224: A change of command restarts both receivers of a waiting feed together](bugs/2224-waiting-feeds-receivers-restart-together.md)
- [2225: A schedule whose comment says that its times are local is read as UTC](bugs/2225-schedule-in-local-time-passes-for-utc.md)
- [2226: After a change of command, what a waiting feed's second receiver keeps is lost](bugs/2226-change-of-command-loses-a-second-spool.md)
- [2240: Among other runs, an etcd from before a fork still brings its run back empty](bugs/2240-reopened-tombstone-forgets-its-forks.md)
- [2241: A guest takes its host for deleted, though that is back](bugs/2241-guest-misses-a-host-that-is-back.md)
- [2242: A command's text fails on a full socket that does not block](bugs/2242-text-fails-on-a-non-blocking-socket.md) **(open)**
- [2243: A slightly higher rate passes if the packets are out of order](bugs/2243-reordered-capture-of-a-higher-rate-passes.md)
- [2244: A stage that calls `freopen` on `stderr` crashes](bugs/2244-freopen-on-stderr-crashes.md) **(open)**
- [2260: A head that was deaf for most of a wait flags what its standby has](bugs/2260-second-outage-of-a-wait-is-flagged-at-once.md)
- [2261: A guest fails for good if disks return just after a forced seal](bugs/2261-guests-old-version-meets-a-seal-anew.md)
- [2300: A clock that is an hour early cannot be told from a recording that begins so](bugs/2300-hour-early-source-or-recording.md)
- [2301: A rehearsal's recording that begins over 25 minutes early is flagged](bugs/2301-early-rehearsal-is-flagged.md)
- [2302: No receiver starts without etcd](bugs/2302-no-receiver-starts-without-etcd.md)
- [2303: Samples that wait for a closed feed can be lost to one more failure](bugs/2303-samples-that-wait-can-be-lost.md)
- [2304: A head whose receiver has overflowed takes the feed back from its standby](bugs/2304-head-that-overflowed-takes-the-feed-back.md)
- [2305: Status and orders wait for an epoch that never comes](bugs/2305-status-waits-for-an-epoch-that-never-comes.md)
- [2501: A receiver was deaf once its interface had been made again](bugs/2501-deaf-after-a-new-interface.md)
- [2548: A receiver advised the buffer that it had](bugs/2548-advice-that-changes-nothing.md)
- [2517: An etcd with logins is never compacted](bugs/2517-etcd-with-logins-is-never-compacted.md)
- [2540 to 2545: Six small faults of deployment](bugs/2540-six-faults-of-deployment.md)
- [2400: A machine that copied a segment after its loss could not be drained](bugs/2400-copy-made-after-a-loss-bars-a-drain.md)
- [2401: An absurd period of checkpoints made a node overrun its links](bugs/2401-next-cut-wraps-round.md)
- [2500: A machine that is set aside loses its samples](bugs/2500-machine-that-is-set-aside-loses-its-samples.md)
- [2518: An unknown placeholder turns the standby off](bugs/2518-unknown-placeholder-turns-the-standby-off.md)
- [2510: An export to a URL writes a local folder](bugs/2510-export-to-a-url.md)
- [2511: A guest's archive does not name the feeds that it leaves out](bugs/2511-archive-lacks-the-hosts-other-feeds.md)
- [2512: The next correlator forgets the field, gains and flags](bugs/2512-next-correlator-forgets-orders.md)
- [2519: An archive needs a library that nothing names](bugs/2519-archive-needs-an-unnamed-library.md)
- [2590: An order to release a copy, under a forged plan, stopped the agent](bugs/2590-release-under-a-forged-plan.md)
- [2591: A head with a slow disk sealed its log, only to lead it again](bugs/2591-slow-head-seals-to-stay.md)
- [2720: An order for a correlator with no end did not reach the next](bugs/2720-orders-miss-the-successor-of-an-endless-correlator.md)
- [2722: With a long `--flag-silent`, a dead antenna was never flagged](bugs/2722-trials-keep-a-dead-antenna-unflagged.md)
- [2721: A guest with no end made only flags after its `--days`](bugs/2721-endless-guest-outlasts-its-delay-model.md)
- [2740: A layout's delays were named, and not applied](bugs/2740-layouts-delay-is-not-applied.md)
- [2760: A trunk refused long messages of packed frames](bugs/2760-long-packed-messages-are-refused.md)
- [2900: `export --follow` handed over what was left of an archive](bugs/2900-export-hands-over-a-spent-archive.md)
- [2905: `export --follow` with a later end kept its short pin](bugs/2905-export-keeps-a-short-pin.md)
- [2950: after a switch, the old recording waited for later samples](bugs/2950-old-recording-waits-for-samples-from-after-the-switch.md)
- [2951: the judge of racks missed a handover](bugs/2951-rack-judge-missed-a-handover.md)
- [2952: an overload was shown late, or not at all](bugs/2952-overload-shown-late.md)
- [2953: full networks made the coordinator hand over](bugs/2953-overload-deposed-the-coordinator.md)
- [2761: Cuts stayed sparse long after a string of rewinds](bugs/2761-cuts-stay-sparse-after-a-rewind.md)
- [2858: An order during a submission reaches only the old correlator](bugs/2858-order-during-a-submission-is-lost.md)
- [2680: A stop dropped the last samples that had been heard](bugs/2680-stop-drops-the-last-samples.md)
- [2681: A machine that was down was unlisted before its successor had any samples](bugs/2681-unlisted-before-its-successor-has-samples.md)
- [2682: A failed run was resumed by the write that trimmed its input](bugs/2682-resumed-as-its-input-is-trimmed.md)
- [2683: A receiver's first seconds counted towards the wait for it](bugs/2683-held-back-samples-shorten-the-wait.md)
- [2516: VDIF in two's complement was logged as offset binary](bugs/2516-twos-complement-passes.md)
- [2513: A zone or a unit in a comment was ignored](bugs/2513-a-zone-in-a-comment-is-ignored.md)
- [2514: A real layout with no site was put in the Murchison](bugs/2514-real-layout-is-put-in-the-murchison.md)
- [2515: A beam that lost 13% got only a warning](bugs/2515-far-beam-is-only-warned-of.md)
- [2546: `dump` refused channels of 195.3125, 390.625 and 781.25 kHz](bugs/2546-dump-refuses-common-rates.md)
- [2547: A short dump stated no sample rate](bugs/2547-short-dump-states-no-rate.md)
- [2660: A machine denied samples that were on their way to its disk](bugs/2660-a-stale-listing-denies-samples.md)
- [2661: A stream that was opened again while it was being removed lost its ring](bugs/2661-a-reopened-stream-loses-its-ring.md)
- [2662: An agent with an old spool did not start on a full disk](bugs/2662-a-full-disk-stops-the-upgrade-of-spools.md)
- [2663: A damaged piece was skipped without a word, and an unreadable shelf held up live samples](bugs/2663-a-damaged-piece-is-skipped-silently.md)
- [2664: One part's failure stopped the others, and the room to leave was stale after a boot](bugs/2664-a-failing-shelver-stops-the-receiver.md)
- [2530: A recovery set sound machines aside, and never ended](bugs/2530-recovery-sets-sound-machines-aside.md)
- [2620: A run's first placement was meant for other machines](bugs/2620-first-placement-for-other-machines.md)
- [2700: A receiver that a user started flagged what another held](bugs/2700-a-receiver-flags-what-another-holds.md)
- [2701: SIGTERM dropped packets that had been heard](bugs/2701-sigterm-drops-waiting-packets.md)
- [2702: A shared receiver never learnt the origin of a run that joined it](bugs/2702-a-shared-receiver-misses-an-origin.md)
- [2703: Kept samples could not be put together with the log](bugs/2703-kept-samples-cannot-be-read.md)
- [2640: A drain released the only copy of kept samples](bugs/2640-drain-released-kept-samples.md)
- [2641: Samples were dropped within the bridge](bugs/2641-the-bridge-had-no-room.md)
- [2901: etcd from before a change of key was called a wrong key](bugs/2901-snapshot-with-the-old-key.md)
- [2902: `pause --undo` called agents unready that had gone on](bugs/2902-undo-calls-agents-unready.md)
- [2904: `switch` refused a guest whose graph has no `start`](bugs/2904-switch-refuses-a-guest-with-no-start.md)
- [2908: `export --follow` stopped at a folder that had lost its manifest](bugs/2908-export-stops-at-a-spent-folder.md)
- [2909: `switch` resumed a recording that had ended](bugs/2909-switch-resumes-an-ended-run.md)
- [2907: After a power cut a plugin's output waited for one machine that stayed off](bugs/2907-plugins-output-waits-after-a-power-cut.md)
- [2970: Inherited orders replaced those of `--orders`](bugs/2970-inherited-orders-replace-a-file.md)
- [2971: `submit --like` resumed a run with the other run's options](bugs/2971-like-resumes-with-anothers-options.md)
- [2972: A second trigger removed kept pins](bugs/2972-a-trigger-removes-kept-pins.md)
- [2973: A trigger passed off other antennas' dumps as its own](bugs/2973-a-trigger-passes-off-other-antennas.md)
- [2974: The astronomers' key could use up a run's pins](bugs/2974-astronomers-use-up-the-pins.md)
- [2975: `status` listed `--rate max --latency`, which `submit` refuses](bugs/2975-status-gives-a-latency-with-no-rate.md)
- [2980: Restarting the receivers in turn flagged samples](bugs/2980-restarting-receivers-in-turn-flags-samples.md)
- [2981: Part of a second is flagged when a feed's old head returns](bugs/2981-a-returning-head-flags-part-of-a-second.md)
- [3010: The coordinator adds and drops a holder without end](bugs/3010-coordinator-adds-and-drops-a-holder-for-ever.md)
- [3100: A feed's node falls behind while its head is on another machine](bugs/3100-node-away-from-its-head-falls-behind.md)
- [2981: Part of a second was flagged when a feed's old head returned](bugs/2981-a-returning-head-flags-part-of-a-second.md)
- [3200: A plain `read` gave up on an output that was still catching up](bugs/3200-read-gives-up-on-an-output-that-advances.md)
- [3201: An agent's loop waited for the file system's journal, and for every core of the host](bugs/3201-agents-loop-waits-in-the-kernel.md)
- [2985: A switch from a feed that waits flagged samples](bugs/2985-a-switch-from-a-waiting-feed-flags-samples.md)
- [3000: A trigger skipped the bursts that it had pinned](bugs/3000-a-trigger-skips-what-it-pinned.md)
- [3001: `export --follow` with the astronomers' key pinned for ever](bugs/3001-astronomers-follow-pins-for-ever.md)
- [3002: An event that reached beyond the retention was never pinned](bugs/3002-a-long-event-is-never-pinned.md)
- [3004: A trigger dumped into a folder of its own machine](bugs/3004-a-trigger-dumps-where-nobody-looks.md)
- [3003: The next correlator dropped a calibration that came from `--orders`](bugs/3003-the-next-run-drops-first-orders.md)
- [3005: A failed run gave up its input for a second's lack of room](bugs/3005-a-failed-run-trims-for-a-passing-fault.md)
- [3006: A trigger took a run that trimmed its bursts too soon](bugs/3006-a-trigger-on-too-short-a-retention.md)
- [4002: One full disk made a failed run trim unread input](bugs/4002-one-full-disk-trims-a-failed-run.md)
- [4100: A board's sound stream was refused for good](bugs/4100-a-boards-sound-stream-is-refused.md)
- [4101: A large board was logged at a wrong rate](bugs/4101-a-large-board-is-logged-at-a-wrong-rate.md)
- [4102: A receiver that was cut off deleted its samples when the run was done](bugs/4102-receiver-deletes-its-spool-when-the-run-is-done.md)
- [4103: One channel's validity stood for all](bugs/4103-one-channels-validity-stands-for-all.md)
- [4104: Samples were deleted because their flags had been trimmed](bugs/4104-trimmed-flags-take-their-samples.md)
- [4105: The loss of one antenna's machine stopped the array](bugs/4105-lost-unicast-machine-stops-the-array.md)
- [4106: Another antenna was logged when a machine was lost](bugs/4106-another-antenna-is-logged.md)
- [4107: After a restart, a board with a dead input never caught up](bugs/4107-dead-input-never-catches-up.md)
- [4108: One lost packet stopped a feed whose standbys could not start](bugs/4108-standbys-that-cannot-start-are-awaited.md)
- [4109: A capture that stood still for 3 s was logged as flags](bugs/4109-capture-that-pauses-is-flagged.md)
- [4110: An absent machine's receiver took a sound antenna's port](bugs/4110-stand-in-takes-a-sound-antennas-port.md)
- [4111: The manual's recipe logged kept samples at the wrong rounds](bugs/4111-read-kept-begins-at-the-trim.md)
- [4112: One flipped bit in a stream's job moved its samples by a second](bugs/4112-a-flipped-bit-in-a-job.md)
- [4113: Half a flag was logged as a sample](bugs/4113-half-a-flag-is-logged.md)
- [4200: `export --only-outputs` left most of a guest's outputs out](bugs/4200-export-of-outputs-leaves-most-out.md)
- [4201: `switch` during a reboot ended the old runs at once](bugs/4201-switch-ends-the-old-runs-early.md)
- [4202: The export of a recording left a short feed out](bugs/4202-export-leaves-a-short-feed-out.md)
- [4203: `export --follow` was silent on input beyond the outputs](bugs/4203-follower-is-silent-on-later-input.md)
- [4204: `switch` dropped a run's end](bugs/4204-switch-drops-the-end-of-a-run.md)
- [4205: `export --follow` handed over a half-removed archive](bugs/4205-follower-hands-over-remains.md)
- [4206: A second `export --follow` let the first one's pin go](bugs/4206-second-follower-takes-the-pin.md)
- [4207: `switch` took a dropout for a dead antenna](bugs/4207-switch-takes-a-dropout-for-death.md)
- [4211: `switch` left a pin on rounds to come behind](bugs/4211-switch-leaves-a-pin-behind.md)
- [4212: `switch --at now` made integrations twice](bugs/4212-switch-makes-integrations-twice.md)
- [4214: `export --follow` of a guest stopped when its host's trim passed it](bugs/4214-follower-stops-when-a-trim-passes-it.md)
- [4301: `switch` refused a guest that is no correlator, half way](bugs/4301-switch-refuses-a-plain-guest.md)
- [4303: `switch` went over to a recording that had no receiver](bugs/4303-switch-to-a-recording-with-no-receiver.md)
- [4304: Two hosts that exported to one path shared a pin](bugs/4304-two-hosts-share-a-followers-pin.md)
- [4307: `switch` was refused because an audit had ended](bugs/4307-switch-refused-because-an-audit-ends.md)
- [4308: A switch from a feed that waits flagged the moment of the handover](bugs/4308-switch-flags-the-handover.md)
- [4309: A switch flagged samples that waited on another machine](bugs/4309-switch-flags-what-waits-elsewhere.md)
- [4400: After a wait, a dead input had the live one flagged](bugs/4400-dead-input-has-the-live-one-flagged.md)
- [4401: After a pause, a board with a dead input was logged more slowly than it was sampled](bugs/4401-dead-input-slows-the-shelf.md)
- [4402: After a wait, a board's logged samples were never deleted](bugs/4402-logged-samples-are-never-deleted.md)
- [4403: `switch` dropped the samples of feeds that were behind](bugs/4403-switch-drops-feeds-that-are-behind.md)
- [4404: After a wait, the retention trimmed what no guest had read](bugs/4404-retention-takes-what-a-wait-saved.md)
- [4405: Old runs made `submit --from now` fail](bugs/4405-old-runs-make-submit-slow.md)
- [4406: A catch-up on busy disks flagged the samples that had waited](bugs/4406-busy-disks-flag-what-waited.md)
- [4407: Standbys kept a catch-up from ending](bugs/4407-standbys-keep-a-catch-up-from-ending.md)
- [4408: Feeds stood for good when their samples were on another machine's busy disk](bugs/4408-feeds-stand-on-a-busy-disk.md)
- [4505: Packets at an oversampled rate were refused](bugs/4505-an-oversampled-rate-is-refused.md)
- [4511: A printed delay was stale on the next night](bugs/4511-a-printed-rate-has-no-epoch.md)
- [4513: A capture succeeded without one of its threads](bugs/4513-a-capture-succeeds-without-a-thread.md)
- [4514: One channel passed for the spectrum](bugs/4514-one-channel-passes-for-the-spectrum.md)
- [4515: A stage ran on another Python](bugs/4515-a-stage-runs-on-another-python.md)
- [4517: A wiped /dev/shm ended the receivers](bugs/4517-a-wiped-dev-shm-ends-the-service.md)
- [4518: A large state in Python stalled the run](bugs/4518-a-large-python-state-stalls-the-run.md)
- [4519: A stage loaded the system's libpython](bugs/4519-a-stage-loads-the-systems-libpython.md)
- [4520: A delay's rate faded spectra that were made already](bugs/4520-made-spectra-ignore-a-rate.md)
- [4521: `--dut1 45` was believed](bugs/4521-dut1-in-milliseconds-is-believed.md)
- [4522: A source-specific group was joined for any source](bugs/4522-a-source-specific-group-is-joined-for-any.md)
- [4523: A DADA dump lacked two keys that dspsr needs](bugs/4523-dada-lacks-dspsrs-keys.md)
- [4600: A guest of some boards got other antennas' samples](bugs/4600-a-guest-of-boards-gets-other-antennas.md)
- [4601: An old `cancel` erased the next correlator's schedule](bugs/4601-an-old-cancel-erases-the-next-schedule.md)
- [4602: A guest without `--control` forgot its predecessor's orders](bugs/4602-a-guest-without-control-forgets-the-orders.md)
- [4603: A replay without `--control` forgot the night's orders](bugs/4603-a-replay-without-control-forgets-the-orders.md)
- [4604: An old order replaced the next graph's solution](bugs/4604-switch-undoes-the-next-graphs-solution.md)
- [4605: `orders` left out what had been ordered back to 0 or 1](bugs/4605-orders-omits-what-was-ordered-back.md)
- [4607: A plugin's `--sideband` was ignored](bugs/4607-a-plugins-sideband-is-ignored.md)
- [4608: A user's stage was told the first band's frequency in every band](bugs/4608-a-stage-has-the-first-bands-frequency.md)
- [4609: A subclass ran in place of the stage](bugs/4609-a-subclass-runs-in-place-of-the-stage.md)
- [4610: Both sidebands were turned over](bugs/4610-both-sidebands-are-turned-over.md)
- [4611: An order for a guest that was still to begin missed its first half second](bugs/4611-an-order-misses-the-next-runs-start.md)
- [4612: A receiver ended a `LocalCluster`](bugs/4612-a-receiver-ends-a-local-cluster.md)
- [4613: Code that Python submitted was a stranger's](bugs/4613-code-that-python-submits-is-a-strangers.md)
- [4614: Python could not start confined](bugs/4614-python-cannot-start-confined.md)
- [4615: An attribute of the class was not saved](bugs/4615-a-class-attribute-is-not-saved.md)
- [4616: A restored array had another order in memory](bugs/4616-a-restored-array-has-another-order.md)
- [4617: A sound archive differed by a thread's setting](bugs/4617-a-sound-archive-differs-by-a-threads-setting.md)
- [4618: An inherited flag moved with the tuning](bugs/4618-channel-orders-move-with-the-tuning.md)
- [4619: A solution for `all` took the graph's own flags away](bugs/4619-a-solution-unflags-what-the-graph-flagged.md)
- [4620: A solution was counted in another run's channels](bugs/4620-a-solution-counts-another-runs-channels.md)
- [4621: An inherited delay flagged the antenna for the whole run](bugs/4621-an-inherited-delay-flags-the-antenna.md)
- [4622: A span of times missed its own visibilities](bugs/4622-times-miss-their-visibilities.md)
- [4623: Spectra that the antenna had clipped passed as good](bugs/4623-clipped-spectra-pass-as-good.md)
- [4624: `--sample-rate` contradicted the graph](bugs/4624-sample-rate-contradicts-the-graph.md)
- [4625: Spectra of a lower sideband were mirrored](bugs/4625-spectra-of-a-lower-sideband-are-mirrored.md)
- [4626: A large integer failed the run](bugs/4626-a-large-integer-fails-the-run.md)
- [4627: `orders` refused a recorrelation](bugs/4627-orders-refuses-a-recorrelation.md)
- [4628: A board's packets were miscounted](bugs/4628-a-boards-packets-are-miscounted.md)
- [4629: A plugin hid its module](bugs/4629-a-plugin-hides-its-module.md)
- [4630: One array under two names failed the run](bugs/4630-one-array-under-two-names-fails-the-run.md)
- [4631: Padding made a sound run differ](bugs/4631-padding-makes-a-sound-run-differ.md)
- [4632: Sets made from followed archives lacked an integration at each seam](bugs/4632-sets-from-archives-lack-each-seam.md)
- [4633: To retire an antenna gave each later one its neighbour's stream](bugs/4633-retiring-an-antenna-shifts-the-streams.md)
- [4634: `ms --archive` gave a Python stage many BLAS threads](bugs/4634-ms-uses-many-blas-threads.md)
- [4700: `delete` took the only copy of kept samples](bugs/4700-delete-takes-kept-samples.md)
- [4701: `delete` took samples that waited to be logged](bugs/4701-delete-takes-waiting-samples.md)
- [4702: A reboot during a catch-up flagged the whole backlog](bugs/4702-reboot-flags-the-whole-backlog.md)
- [4703: Another run's mistyped option closed a sound receiver](bugs/4703-another-runs-mistake-closes-a-receiver.md)
- [4704: `export --follow` shipped a span that had failed its check](bugs/4704-follower-ships-a-span-that-differs.md)
- [4707: A passing error ended the receivers' service](bugs/4707-a-passing-error-ends-the-service.md)
- [4708: `read --kept` printed flags for a machine that was down, and exited 0](bugs/4708-read-kept-without-a-holder.md)
- [4709: A local user could keep the agent down](bugs/4709-a-local-user-keeps-the-agent-down.md)
- [4710: Another user could replace a packet plugin](bugs/4710-another-user-replaces-a-packet-plugin.md)
- [4711: Two builds of a plugin filled one feed](bugs/4711-two-builds-of-a-plugin-fill-one-feed.md)
- [5001: An idle machine with a slow network stopped a run's checkpoints for good](bugs/5001-a-slow-home-stops-checkpoints.md)
- [5100: A trigger that was given again after a resumption ended in silence](bugs/5100-a-trigger-given-again-ends-in-silence.md)
- [5101: An event just before a graph failed was never dumped](bugs/5101-an-event-before-a-failure-is-never-dumped.md)
- [5102: `trigger --here` unpinned more than it wrote](bugs/5102-here-unpins-more-than-it-wrote.md)
- [5103: A guest's trigger pinned only what its own outputs had](bugs/5103-a-guests-trigger-pins-too-little.md)
- [5104: Another format's option was ignored, and Y was logged with X's samples](bugs/5104-another-formats-option-is-ignored.md)
- [5202: `import` spliced two histories of a recording](bugs/5202-import-splices-two-histories.md)
- [5203: A resumption took its retention from an etcd that was old](bugs/5203-a-resumption-takes-an-old-retention.md)
- [5205: A plain `submit` undid a later `--retain all`](bugs/5205-a-plain-submit-undoes-retain-all.md)
- [5003: a silent feed spoiled a late guest's archive](bugs/5003-silent-feed-spoils-a-guests-archive.md)
- [5105: Another run took the room of the bridge](bugs/5105-another-run-takes-the-bridges-room.md)
- [5201: a span that was pinned just in time could never be exported](bugs/5201-span-pinned-just-in-time-is-not-exported.md)
- [5300: A head that returned kept samples that the log had had](bugs/5300-a-failover-passes-for-a-flag.md)
- [5301: A narrow feed made roomy disks pass for full](bugs/5301-a-narrow-feed-passes-for-full-disks.md)
- [5302: Every new head awaited a backlog that had been given up](bugs/5302-a-lost-backlog-is-awaited-by-every-head.md)
- [5400: one digitiser's invalid frames barred every switch](bugs/5400-invalid-frames-bar-a-switch.md)
- [5500: An attribute of the class could change unseen](bugs/5500-a-class-attribute-changes-unseen.md)
- [5501: `switch` refused to mend two swapped addresses](bugs/5501-switch-refuses-to-mend-swapped-antennas.md)
- [5502: A solution flagged for the whole night what had been ordered back](bugs/5502-a-solution-flags-what-was-ordered-back.md)
- [5503: Ten senders of a source-specific group ended the receiver](bugs/5503-ten-senders-end-a-receiver.md)
- [5504: A graph's mask was dropped when its band got another number](bugs/5504-a-mask-is-dropped-with-its-bands-number.md)
- [5505: A view of a hidden array was accepted](bugs/5505-a-view-of-a-hidden-array-is-accepted.md)
- [5506: A new option hid that the streams had shifted](bugs/5506-a-new-option-hides-shifted-streams.md)
- [5507: A dead lower thread cost a board its upper ones](bugs/5507-a-dead-lower-thread-costs-the-upper-ones.md)
- [5002: A large state on a slow network is never checkpointed](bugs/5002-a-large-state-on-a-slow-network.md) **(open)**
- [5106: A search from a time misses its first events](bugs/5106-a-search-misses-its-first-events.md) **(open)**
- [5200: A resumption ignores `--checkpoint-every`](bugs/5200-a-resumption-ignores-checkpoint-every.md) **(open)**
- [5204: The trigger of a guest that is still to begin fires an alert](bugs/5204-a-waiting-trigger-fires-an-alert.md) **(open)**
- [5303: `run` fails after a `delete` of the same graph](bugs/5303-run-fails-after-a-delete.md) **(open)**
- [5304: A plain `submit` undoes a later `--rate`](bugs/5304-a-plain-submit-undoes-a-rate.md) **(open)**
