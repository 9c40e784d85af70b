# What the fixes since 5a247431 cost on a frame's path

5a247431 and 94a39029 were timed in turn, three times each, on an idle host of 32 AMD EPYC cores.

| command | figure | 5a247431 | 94a39029 |
|---|---|---|---|
| `bench/throughput.py chain --pacing elastic` | rounds/s | 71,781, 73,967, 70,558 | 69,069, 74,825, 74,037 |
| the same | CPU for a node's round, in µs | 3.54, 3.57, 3.62 | 3.79, 3.38, 3.57 |
| `radio/bench/receiver.py --seconds 4` | share of a core at 2 Gbit/s | 21%, 23%, 22% | 30%, 26%, 30% |
| the same | memory, in MB | 27, 30, 28 | 321, 316, 318 |
| `radio_bench`, `filter_bank/avx2/taps:4` | µs | 3.33, 3.22, 3.15 | 3.08, 3.06, 3.23 |
| `radio_bench`, `filter_bank_with_kurtosis/avx2` | µs | 5.74, 5.73, 6.05 | 12.0, 12.6, 12.0 |

The chain and the plain filter bank show no cost. The flagger takes twice as long, which it first did with the fix of 1241.
A receiver's memory grew by about the first second of packets, which now wait until the rate is borne out (1550, 1623). How much of its CPU is spent on that second alone was not measured.

`ms` (1422) was timed only on a busy host, where it took about twice as long. The head's check for a receiver's claim (1426) and the second file of marks (860) were not timed.
