# An antenna's passes over memory

**The problem.** After [the first round of work](cost-of-a-byte.md) an antenna still cost 0.58 of what it did at 66fdb0d, and the aim was a third.

Figures are cores for one antenna, by the samples of `perf` on four cores that ran 2 inputs on 10 machines.

| the change | where it shows | before | after |
|---|---|---|---|
| an engine of up to 12 inputs has spectra in its lanes | the engines | 0.156 | 0.053 |
| the scrub reads around the page cache | the reading threads | 0.036 | 0.009 |
| large copies bypass the cache | all copies | 0.135 | 0.113 |
| a large message is sent as soon as it is encrypted | the loops' `sendmsg` and cipher | 0.122 | 0.110 |
