# The build and its checks

One command should build and test everything on a bare Debian 12, in a time that people will wait for. These are the
small decisions on the way.

**No precompiled header.** One with CLI11, msgpack, spdlog and gmock took 9 s to build and 200 MB. With it, a command's
file compiled in 6.2 s instead of 6.5, and two test files in 6.7 and 6.6 s instead of 4.3 and 5.2 (CPU time, one run each,
busy host). What we do instead: toml++ and Boost.Graph stay out of headers, and ccache and mold are used where present.

**UBSan runs without its vptr check.** A test that uses up all descriptors failed with "invalid vptr" and "memory cannot be
printed". The check probes memory through a pipe, which it then cannot open.

**Fuzzing the graph file** found undefined behaviour in toml++ 3.3 within 3 s: its test for white space reaches
`__builtin_unreachable` on letters such as `Ů`. `src/graph/section.cpp` works around it, and the input is in the corpus. A key
of 200,000 dotted parts overflowed its stack too, and [is now refused](fuzzing-the-protocols.md).

**How long `.ci/run` takes,** with an empty ccache and 16 jobs, on a 32-core host that other work kept at a load of 70 to 110.
The elapsed times are mostly waiting for a core.

| | build | tests | lint (12 jobs) | ASan | TSan | fuzzing |
|---|---|---|---|---|---|---|
| CPU minutes | 21 | 12 | 24 | 22 | 20 | 15 |
| elapsed minutes | 4.3 | 1.6 | 6.7 | 6.2 | 8.5 | 2.9 |

Six of TSan's minutes were one trial of the simulated clocks, which has one thread. Those trials are now left out there.

**A machine with nothing installed** (`mmdebstrap --variant=minbase`, with make and git) found what ours hid. `make demo`
worked there, but not after `make test`: its packages bring a threaded OpenBLAS, with which WSClean refuses to start.

**A resumed run could pass its `--rounds`.** One test of resuming failed once. The first guess, a long unsaved tail on one
holder, could not be reproduced. The cause was that `run` started the agents and then submitted, so for a moment they ran
the old plan. With 24 clusters at once, 5 of 95 resumed runs overshot, and one more died dialling its last coordinator's port, which
another cluster had taken. `run` now writes the plan before it starts any agent; after that, 72 of 72 were right.

## Where a build's time went

Two thirds of a file's time was the compiler's front end, so `-O1` gained nothing: 13.4 s against 13.6 s for `run_steering.cpp`. A precompiled header of the libraries gave 10.7 s.
The larger part was ours: `TL_FIELDS` had every file instantiate a tuple for every struct that it could see, 51 references long for `Plan`. As a template that is made only when used, it took that file to 10.3 s,
and two small ones from 6.3 and 8.2 s to 2.9 and 3.9 s. Together with the precompiled header it crashes GCC 12, so there is none.
