# What the fixes since 5a247431 cost on a frame's path

5a247431 and 0575848b were timed in turn, three times each, on an idle host of 32 AMD EPYC cores. The later one has the fixes of 1210, 1230, 1231, 1233 and 1235.

| command | figure | 5a247431 | 0575848b |
|---|---|---|---|
| `bench/throughput.py chain --pacing elastic` | rounds/s | 68,895, 64,787, 59,507 | 63,401, 62,462, 59,103 |
| the same | CPU for a node's round, in µs | 3.84, 4.11, 4.56 | 4.01, 4.35, 4.58 |
| `radio/bench/receiver.py --seconds 4` | share of a core at 2 Gbit/s | 18%, 35%, 27% | 28%, 33%, 29% |

Each median lies within the earlier build's range, though the chain was slower in all three pairs. A cost of a few percent would not show.

The filter bank with `--flag-kurtosis` (1241) and `ms` (1422) were timed only on a busy host, where each took about twice as long. The head's check for a receiver's claim (1426) was not timed.
