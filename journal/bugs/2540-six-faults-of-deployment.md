# 2540 to 2545: Six small faults of deployment

| bug | what happened | fix |
|---|---|---|
| 2540 | A container's limit on memory left out the rings, which the kernel books as `shmem`. | They count as used. |
| 2541 | A second agent with a machine's name waited in silence. | It logs the other's address. It still waits, since that is how a machine is replaced. |
| 2542 | Only the first of a name's addresses was tried. | The dialer's tries go round them all. A connection to etcd gives each 1.2 s. |
| 2543 | `--synthetic` stood when the clock was set back. | It keeps the schedule's origin on the monotonic clock. One that starts after the step still waits. |
| 2544 | A range with one sample has no changes, so TidelockStalled fired if scrapes were a minute apart. | It needs two samples, in one minute or else in three. |
| 2545 | An unknown `--listen` name gave exit code 2, after which nothing starts an agent again. `--advertise` took a port. `run`'s etcd read `ETCD_*`, and mapped 10 GiB. | Exit code 1, a refusal, a filtered environment, and a stated quota. |

**Tests.** `Limits.TheTightestControlGroupBoundsMemory`, `tests/system/status/alerts_cases.yml`, and `tests/system/cli/agents_start_in_awkward_places.py`.

**Found by** a review of the deployment guide.
