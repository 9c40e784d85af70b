# The baseline

Commit `0b782e9531b6b3c31fed926c3c0d50d299956ff4`, tagged `v0.1-baseline`, is what later speeds are compared with. It is
the first that we tagged after everything ran from end to end, with the simulator and the benchmark, and comes before any
work on the speed of a round.

These are from `bench/throughput.py` a few commits earlier, one run each, on a 32-core host that was busy with other
work. Saved rounds per second, every byte checked:

| graph | elastic | greedy | barrier |
|---|---|---|---|
| the observatory: 900 nodes on 8 machines | 19,478 (another run: 14,518) | 19,473 (another run: 21,730) | 198 |
| the chain: 31 nodes on 3 machines | 63,879 | 77,634 | 1,592 |
| 8 logged feeds: 63 nodes on 8 machines | 25,029 | 23,179 | 641 |

[the figures of the time](../frames/earlier-figures.md) has the comparison with the present code.
