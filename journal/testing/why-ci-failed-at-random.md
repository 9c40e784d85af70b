# Why CI failed at random

**The problem.** Six runs of all the scripts had 1, 0, 2, 2, 1 and 2 failures, and most of those tests failed only once. A failure left no logs. One whole run took 77 of its 90 minutes.

## The causes

| test | cause | remedy |
|---|---|---|
| `week_loses_no_sample.py:waiting` | The product: 2985, 4308 and 4309. One failure, of a wrong length, is untraced. | It then passed 14 of 14 on crowded cores. |
| `Stream.AShelfThatCannotBeRead…` | The test's swap of folders was not atomic, and the product named a failed read late. | 41 of 320 failed before, and none after. |
| `trimmed_samples_do_not_pass_for_flags.py` | By reading, its set-up works round 1721. | 1721 is fixed. The set-up is as it was. |
| `stopped_run_with_a_last_round_recomputes.py:no-stop` | An unchecked wait demanded 46,000 rounds/s of the host. | It waits by progress, demands every round, and no longer has the host to itself. `CatchUp.AnUnpacedRunCatchesUpAt50000RoundsASecond` has the floor, in simulated time. |
| `done_run_has_all_its_output_after_a_forced_seal.py` | A sleep kept in step with the coordinator's note of each second. | The note is put back, and the seal's round is checked. With jitter, 7 of 16 failed before, and 0 of 6 after. |
| four scripts that run a backup | The backup had to make fewer rounds than the original. It made half as many, and speeds wander twofold. | Beyond half, its nodes work only in brief turns. |
| `returning_disks_output_is_saved_once_copied.py` | On a noisy host its head's machine was relieved of its work, during the set-up. | etcd is switched off sooner, so nothing moves. |
| `paused_head_keeps_its_samples_if_the_next_pauses_too.py` | It took the second receiver to be on the second head. | It pauses both machines. 2 of 8 failed before. |
| `campaign_check_test.py` | A sampler that began over 2 s late took no sample. | It takes two at least. |

None of these replacements was run against the bug that its script was written for.

## The kinds

- **Evidence.** Each script has its own network, process ids, /dev/shm and `$TMPDIR`. One that fails prints the waits that ran out, its last status and the ends of its logs. That traced the seventh row above at first sight. The checker's scenarios still lose their record.
- **Margins.** A wait that needed over half of its time is noted in waits.txt, in the build. At a load of up to 290, 25 places did. Ten of them wait out a timer of 10 s with a limit of 15. The closest were a `read` of millions of rounds, at 19 of 20 s, which is tried again for two minutes, and a guest's trimming, at 54 of 60 s. Awaiting that by its progress would pass trimming that crawls, so it stays.
- **Lint.** `tools/check_waits.py` keeps out new sleeps and dropped waits. `tests/older-waits.txt` has the 563 that are left.
- **The schedule.** The simulator's seeds and the models ran beside the first scripts, and now run after them all. Compilers have three quarters of the jobs, and the last timed stages wait for them. All checkouts share one compiler cache.

**Wrong guesses.** We expected hundreds of sleeps that are followed by an assumption. A search for a sleep and then an assertion found 36, and most of those assertions are waits. Nearly all of the 161 dropped waits give the product some time before a verdict of their own. So we measured the margins, and rewrote none of them.
We also took a compiler of idle priority to be harmless. But the kernel shares the cores between sessions first, and the lab gives every process its own.

**Left.** `need_undisturbed` and the loops that try again. The first notes in waits.txt when it does so, which it did in neither run below.

## Every whole run

| commit | host | result |
|---|---|---|
| 18cd2359 | shared with other builds and clusters, at a load of 70 to 290 | Ended by hand after the scripts, which took 33 minutes. 5 of 1,115 failed. One is the seventh row above. `deep_graph_test`, `overtaken_export_test`, `failed_sync_test` and `damage_test` missed deadlines for progress at a load over 265, with no wrong byte. That they were starved is inferred. |
| 3b383c11 | nearly idle, with a warm compiler cache | 42 minutes, of which the scripts took 24. Only `guest_is_pinned_though_another_feed_is_trimmed.py` failed, for [a fault of the product](../observatory/when-samples-may-go.md#options-that-lost). The stages after the scripts had its fix, but for the seeds. |

Between whole runs, the unit tests found that `switch` and the receivers' new handover together lost samples. ASan found a new test that read a status after its end.

## What a second reader calls weaker

- `no-stop` has no floor on the real system's speed. The simulated one catches timers and round trips, but not the cost of a round.
- The simulator's oracle excuses a pair of bytes that is split between two machines.
- No random seed draws a stream that is tied to its machine. Only the `Unicast` tests have one.
