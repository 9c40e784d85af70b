# A shorter CI

**The problem.** `.ci/run` took 51 minutes on 32 cores, and the aim was 25. It ran four builds, lint and the tests one after another.
No record of its stages' times had been kept.

**Where the time went.** The 32 cores are shared with other work, so these are CPU times of samples, scaled up. All are estimates
but the first.

| | core-minutes | from |
|---|---|---|
| the ordinary build, with the unit tests | 118 | Ninja's log |
| 1,046 scripts | 200 or more | 50 drawn at random: 11 s of CPU and 23 s of wall time each |
| 1,719 unit tests | 17 | 250 drawn at random |
| the simulator's 4,150 seeds | 30 | 0.3 to 0.8 s each |
| the ASan build | 160 | two files, at 1.4 and 1.8 times their ordinary cost |
| the TSan build | 120 | a guess |
| the fuzzers' build | 80 | one file |
| clang-tidy, on 540 files | 160 | two files, at 1.4 times their ordinary cost |
| the unit tests under ASan | 150 | 80 of them, at 8.7 times their ordinary cost. We had guessed 5. |
| the unit tests under TSan | 100 | a guess |

That is about 1,130, and 22 minutes are 704. So no schedule was enough: the work had to shrink.

**What did not help.** CPU seconds for `src/log/held_log.cpp`, one run each:

| gcc | gcc, ASan | clang, fuzzers | the same with a precompiled header | clang's parser alone | clang-tidy |
|---|---|---|---|---|---|
| 11.3 | 20.8 | 16.5 | 15.2 | 5.5 | 16.4 |

We expected the precompiled header to halve it. But the time goes on generating code for the same templates in every file.
`-Og` halves a batch's compilation under ASan (22 s against 37), but the tests that then run cost more than the build, so it was not taken.
Shorter stacks for ASan's allocations, and huge pages for clang-tidy, gained nothing that showed above the noise.
A cache of clang-tidy's verdicts gains nothing in a fresh clone, so there is none. One build for ASan and the fuzzers was not tried:
it would take gcc's sanitizers from the unit tests, and slow them with the fuzzers' counters.

**The choices.**

- *Batches.* The sanitizers' builds and clang-tidy take up to ten files as one (`tools/batches.py`). CMake's own batches would not
  compile, since many files have a private `kGraph` or `Options`, so the tool keeps such files apart. If it misses a clash it halves
  the batch, and so nobody has to name things with batches in mind. A finding is only ever reported from a single file.
  Each command of the program has a `define` and a `kCommand`, so those gain nothing. The ordinary build is as it was, and still
  finds a missing include.
- *TSan builds only the tests that can start a thread:* those in `tests/unit/linux`, and any that includes `<thread>` or a header of
  `src/linux` or `radio/ms`. Nothing else that the tests link starts one.
- *A reproduction counts as one core,* since it uses half of one. A unittest program still counts as two, and a line `# Cores:` still
  rules. `tests/run.py` records what each uses, and `tools/costs.py` turns that into `tests/costs.txt`. We did not go below one core:
  the CPU is the limit, so more scripts at once would finish no sooner, and would starve each other.
- *The widest scripts start first.* CTest starts whatever fits, so a script of six cores never finds room among scripts of one.
- *The stages run side by side* (`tools/check.py`). The scripts, the fuzzers and the live path run against the clock, at the ordinary
  priority. Unit tests are niced, and compilers more so, so that a test's timeout does not run while it waits for one. ASan's build
  goes before the others, because the longest chain follows it. We did not give each stage cores of its own, which would leave idle
  the half that the scripts do not use.
- The simulator's 2,000 seeds run six at a time and not two, since on busy cores they could come near CTest's timeout. They are the same seeds.

**What each gains,** in core-minutes:

| | before | after | after, from |
|---|---|---|---|
| ASan's build, in batches | 160 | 70, and 20 for the program | one whole build, of about 90 |
| the fuzzers' build, in batches | 80 | 25 | one batch, 33 s for ten files |
| clang-tidy, in batches | 160 | 35 | one batch, 14 s for ten small files |
| TSan's build and tests: 17 files of 162, in batches | 220 | 40 | an estimate |

We had hoped that batches would make gcc three or four times as fast, and it is twice: three quarters of a batch's time is in the back end.
The sum is an estimated 700 to 760, or 22 to 24 minutes if no core ever idles. The next things to cut are the simulated clusters' cost under ASan,
and the scripts that poll `status` twenty times a second.

**The live path under ASan.** `radio/tests/system/packets/receive_test.py` now also runs against the program as built with ASan and
UBSan. A cluster replaces a process that dies, so the reports go to files, and any file fails the stage. Our first version would have missed
undefined behaviour: beside ASan, gcc's UBSan ignores `log_path`. It now aborts, and ASan reports the abort.

## The first runs

The estimate of 22 to 24 minutes was not borne out. With one core for each reproduction, and the sanitizers' build and tests beside them, the scripts took about 20 minutes at a load of 150 to 220.
`full_disks_test`, `machines_test` and `old_disks_test` then missed their deadlines for repair, which slows down when commits do. Low priority did not spare them.
So scripts have two cores again until tests/costs.txt is filled from an idle host, and the other builds wait for them. That schedule has not been timed.

Measured by stage, on a busy host, in core-minutes: clang-tidy 50, TSan 34, the fuzzers 44. The unit tests under ASan had taken over 20 minutes on 12 jobs when they were stopped, at 1,662 of 1,806.

## Compilers beside the scripts

That schedule took 44.0 minutes on an idle host:

| | minutes | core-minutes |
|---|---|---|
| the program's build | 2.5 | 71 |
| the scripts, seeds and models | 25.0 | 285, as counted then |
| five builds and clang-tidy | 16.5, with the next row | 248 |
| unit tests, plain and under sanitizers, and the fuzzers | | 189 |

**The scripts' CPU was counted short.** A test kills its agents, their nodes die as orphans, and nobody's `wait` had their time. `tests/run.py` now adopts them.
Forty reproductions, drawn at random, then came to 446 s and not 372. So the scripts keep about 13 cores busy, and a reproduction uses 0.6 of one while it runs (on a loaded host, so probably more).
We had believed a sixth of two. That is why one core each, with 40 other jobs beside them, went so badly.

**The options.** The times are computed from the table, and not measured.

| | minutes | |
|---|---|---|
| 13 idle-priority compilers beside the scripts, which keep two cores each | 35 | Chosen. About 26 cores are busy, so nothing waits for one. |
| and one core for a script that is measured to use half of one or less | 31 | Chosen, through `tests/costs.txt`. A core that is set aside is no busier than before. |
| one core for every reproduction | 28 | No core is spare. Load brings races out: 1 script of 48 failed at a load of 120, by a race in its set-up, since mended. |
| the ordinary build's unit tests at `-O0` | 1 less | The linker may take their unoptimised copies of the product's inline functions, so other code would be tested. |

Less than 27 minutes needs less work, and the largest item is the simulated clusters under ASan, at 154 core-minutes.
