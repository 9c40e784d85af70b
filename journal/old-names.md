# Old names

Older entries in [the journal](README.md) use these. [The glossary](../docs/glossary.md) has today's.

| it says | that is now | in |
|---|---|---|
| backup, pair | a follower, and an ensemble, from when each log was on just two machines | `log/follower`, `log/layout` |
| census | failure detector | `coordinator/health/failure_detector` |
| chronicle | event history | `coordinator/status/event_history` |
| circuit | data path | `agent/cell/data_path` |
| courier | snapshot replicator | `agent/snapshots/snapshot_replicator` |
| crew (of nodes) | supervisor | `agent/cell/supervisor` |
| desk | a correlator's controller | `radio/correlator/controller.hpp` |
| landmark | retained checkpoint | `coordinator/checkpoints/cut_keeper` |
| liaison | coordinator session | `agent/session/coordinator_session` |
| mender | repairer | `log/repairer` |
| piece (of a checkpoint) | snapshot | `checkpoint/snapshot` |
| rift | partition | `coordinator/health/partitions` |
| rota | scheduler | `link/scheduler` |
| shelf | checkpoint store | `checkpoint/checkpoint_store` |
| slate | control block | `node/control_block` |
| witness | a member of a tail's ensemble, as it is heard in a seal; or any **evidence** that a round was acknowledged | `coordinator/logs/seal`, `coordinator/logs/evidence` |
| the plan | both the map and a run's plan, which were one value in etcd | `cluster/cluster_map` |
