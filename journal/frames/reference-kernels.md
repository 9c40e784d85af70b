# The reference stages' inner loops

`noise` and `mix` are the hot loop of the main benchmark, and the program must run on any x86-64. Each is compiled for
AVX-512, AVX2 and the baseline, and a table of function pointers is chosen at run time. Unlike `target_clones`, a table lets
the tests run every version on one machine.

`mix` was built two ways: a pass over the state for each input and port, and a strip of the state held in eight registers
from the first input to the last port. Nanoseconds a round for 4 KB frames and one port, all in the first-level cache, best
of 7 runs on a shared host (load 7 on 32 cores). The figures for passes include an extra 4-byte port, which forces that path.

| | noise | 1 input: registers / passes | 2 inputs | 4 inputs |
|---|---|---|---|---|
| AVX-512 | 135 | 62 / 83 | 110 / 132 | 216 / 243 |
| AVX2 | 173 | 130 / 152 | 231 / 250 | 446 / 458 |
| baseline | 629 | 615 / 700 | 1183 / 1299 | 2311 / 2463 |

The gain is only about 20 ns a round, less than expected: time grows by about 52 ns an input either way, so arithmetic and
not passes over a cached page sets it. Registers are used for frames of whole pages, and passes for the rest. At these
speeds the observatory's arithmetic is about 0.12 ms a round, or 2.4 cores at 20,000 rounds/s. Whatever it takes beyond
that goes into moving frames and waking processes. Frames in another core's cache were not measured.
