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

## Where no hot spot was

That schedule still took 45 minutes from a fresh clone. We profiled the two largest items, on a host at a load of 150 to 330 with up to 39% of its time stolen.
The same command's CPU time varied by half there, so the figures are shares of one profile or counts of instructions (callgrind).

**We expected a few hot spots in the simulated clusters, and there are none.** No function of ours has over 2% by itself.

| share of CPU time | 24 to 30 seeds | 4 seeds under ASan |
|---|---|---|
| allocation | 17% | 27% is ASan's library, half of it recording stacks |
| unpacking messages | 10% | 5% |
| the coordinator's step, with all that it calls | 22% | |
| making and sending reports, likewise | 10% | |
| the referee's look at the disks | 5% | |

**Nor in the scripts.** Of 20 reproductions' CPU time, agents and nodes had about half, etcd 27%, short commands 11% and Python 10%.
A `status` takes 130 ms, so a script polls 8 times a second and not 20. That costs a fifth of a core. Slower polling would change when faults strike, so it stays.

| tried | gain by itself | |
|---|---|---|
| Unpack in one pass, with a budget of items in place of a first pass | 5.1% of two seeds' instructions | Taken. 70 seeds in five modes have the same traces. |
| Only the named command declares its options | 27.5 to 17.4 million instructions for a command that ends at once, with the next row | Taken. |
| Commands include `CLI/App.hpp` alone. `CLI.hpp` puts its formatter in every file, even an empty one. | `stop.cpp` 13.7 to 10.8 s, one run each; 64 such files | Taken. |
| `extern template` for fmt's formatter, which 50 files compile | half of such a file's code, but 6.8 to 5.4 s | About 1% of the whole, for a line about fmt's insides in a common header. |
| ASan at `-O2` | 15% on a small benchmark of the codec and containers | It takes 85% longer to compile. |
| clang's ASan, or ASan without UBSan | none on that benchmark | |
| `malloc_context_size=4`, or 8 | 7%, or 3%, of the tests under ASan | A report would not say who freed the memory. **With 0, leaks are silently not reported.** |
| Huge pages for ASan's shadow, or a smaller quarantine | none above the noise | |
| `GOMAXPROCS=1` for etcd | a tenth of etcd's, on two cores | It changes the server that is tested against. |
| Keep apart all files whose headers give one name two meanings | less than none | It made five more batches to save two halvings. A batch that fails only parses. Those two clashes are mended by name. |

62% of the machine code that the ordinary build makes is a copy of another file's, but halving a file's code saved only a fifth of its time.

**So the schedule had to give what it could.** Two faults were found by reading it, and their gains are not measured.

- *The compilers kept their 6 and 7 jobs to the end.* The longer queue is 140 core-minutes, so 23 minutes at best, and at idle priority it starved while the unit tests ran.
  Shorter scripts would have gained nothing. Now each queue has half the jobs, and the compilers are confined to 13 cores of 32 until the scripts end.
  The scripts meet no more busy compilers than before. We did not restart Ninja with more jobs, which loses the work under way, nor use its `-l`, which follows the load a minute late.
- *The longest unit tests started last,* because GoogleTest lists tests with parameters last and a fresh clone has no times. Some take minutes under ASan. They now start first.

About 820 core-minutes are left, which is 26 minutes with no core ever idle. Twenty minutes needs fewer scripts on real processes.

## The scripts alone again

That schedule took 42.4 minutes from a fresh clone, and in three whole runs 12, 5 and 2 scripts failed. Most had found real bugs, but each needed a starved host to show, and one only measured the host ([3200](../bugs/3200-read-gives-up-on-an-output-that-advances.md)).
The host took up to a third of the CPU's time while all 32 cores were wanted. An idle priority keeps a compiler off a script's core, but not off its disk, nor off the physical core that two virtual ones share.
The compilers gained little there: the first two builds took 28 and 22 minutes, and 13 minutes of work were still left when the scripts ended. So they wait for the scripts again, and the code that confined them is gone.
We have not measured that they did harm. Busy loops of idle priority did none that showed. The one run since, with 40 to 65% of the CPU stolen, took 38 minutes for the scripts, and 7 of 1,140 failed within five minutes of each other.
Under ASan three simulated tests then came within 6 s of the 600 s timeout, and one ran out of it. Their clocks are simulated, so the sanitizers now get 1,800 s.

## Running it

`make check`, which is all that `.ci/run` does,
adds those, lint and the sanitizers. It runs the scripts and then the other stages, side by side, keeps their logs in `build/check`, and ends with each one's time. `make check STAGES=failed` runs again only what failed,
and `STAGES=run-asan` picks a stage. After a run on an idle host, `tools/costs.py` writes each script's cores and length into `tests/costs.txt`, by which CTest schedules them.
