# Replacing a coordinator sooner

## The problem

Behind shallow links a lost machine left [a gap of 0.40 s](../frames/one-host-after-the-crew.md), where the aim is 0.25. All times here are from the logs of 6 machines at 2,000 rounds/s, on five cores of a busy host.
An ordinary machine that was killed was down, and its rewind written, after 0.036 and 0.14 s; in the second run its process took 0.07 s to go. The nodes were back 0.12 s later. The slow case is the coordinator's machine.

## Options

Seconds from the signal, in three runs.

| design | killed: a successor | the rewind | every node back | frozen: a successor |
|---|---|---|---|---|
| as it is | 0.11; 0.12; 0.12 | 0.14; 0.16; 0.17 | 0.27; 0.30; 0.28 | 0.47; 0.47; 0.48 |
| The next in turn watches the pulse before the trunk is silent, and all ask etcd every 6 ms. These two were not measured apart. | 0.15; 0.12; 0.12 | 0.18; 0.15; 0.16 | 0.31; 0.31; 0.31 | 0.44; 0.39; 0.40 |
| Those, and it takes over at once if its second dial is refused. | 0.02; 0.02; 0.01 | 0.06; 0.08; 0.05 | **0.18; 0.20; 0.16** | |

## Why none is in

The first two gain nothing for a kill. The third meets the aim at this rate, but only where the process dies and its host goes on answering. It also lets one machine that a firewall rejects depose a sound coordinator, and it has not been through the simulator.
At 20,000 rounds/s a killed agent took about 0.2 s to go, on a busy host, and its silence was noticed before its connections closed. So there it may gain nothing.

All three are in `experiments/failover/quicker-takeover.patch`. **The aim is still missed when the coordinator's machine is lost.**
