# What the fixes since 5a247431 cost on a frame's path

5a247431 and 5bdb6428 were timed in turn, three times each, on an idle host of 32 AMD EPYC cores.

| command | figure | 5a247431 | 5bdb6428 |
|---|---|---|---|
| `bench/throughput.py chain --pacing elastic` | rounds/s | 69,250, 70,941, 74,003 | 68,909, 70,353, 65,500 |
| the same | CPU for a node's round, in µs | 3.70, 3.72, 3.50 | 3.77, 3.62, 3.87 |
| `radio/bench/receiver.py --seconds 4` | share of a core at 2 Gbit/s | 26%, 20%, 20% | 35%, 27%, 32% |
| the same | memory, in MB | 30, 31, 28 | 328, 320, 324 |
| `radio_bench`, `filter_bank/avx2/taps:4` | µs | 3.07, 3.10, 3.08 | 3.10, 3.23, 3.16 |
| `radio_bench`, `filter_bank_with_kurtosis/avx2` | µs | 5.59, 5.62, 5.72 | 12.8, 12.3, 12.4 |

The chain's median is 3% lower, and the ranges overlap. At 94a39029 it was 3% higher than 5a247431's. The flagger takes twice as long, which it first did with the fix of 1241.
A receiver's memory grew by about the first second of packets, which now wait until the rate is borne out (1550, 1623). How much of its CPU is spent on that second alone was not measured.

`ms` (1422) was timed only on a busy host, where it took about twice as long.
Not timed: the head's check for a receiver's claim (1426), the second file of marks (860), the fingerprints of a plugin's output (1400), and the second look at 4-bit samples (1386).
