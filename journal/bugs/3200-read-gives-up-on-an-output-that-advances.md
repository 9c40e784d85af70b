# 3200: A plain `read` gave up on an output that was still catching up

**How it showed.** The case `no-stop` of [758](758-stopped-output-with-no-schedule.md)'s test failed once on a busy host. `read` exited 1 at round 2,470,030 of 3,000,000, while the output advanced at 45,000 rounds/s.

**Cause.** It gave up after 200 answers that were no end, about ten seconds, whatever happened meanwhile.

**Fix.** While the output has a ceiling, each frame that the reader gets starts the count again. With no ceiling the end may never be known, so that read still exits 1. So does one whose output stands still.

**Cost.** If the only ceiling is a last round that is days away, a plain `read` goes on for days. `--to` ends it sooner.

**Wrong guess: computing it again had become slower.** It has not. On six shared cores, in turn:

| | seconds for 3,000,000 rounds | context switches |
|---|---|---|
| 0327ea23 | 28.6, 16.7, 25.5 | 501,000 and 506,000 |
| now | 25.7, 15.3, 20.9 | 523,000 and 530,000 |

The graph's one link crosses machines with a bound of 64, so the run takes 47,000 round trips through four processes. It uses 1.2 to 1.4 cores, and its pace is that of the host's wake-ups.
The test allows 65 s, so it still fails on a host where a round trip takes over 1.4 ms. Busy loops of idle priority on half the cores made no difference that showed above the noise.

It now [awaits the output by its progress](../testing/why-ci-failed-at-random.md), and the simulator checks the pace.

**Test.** `CatchUp.APlainReadWaitsForAsLongAsTheOutputGetsNearerToItsCeiling`, which was seen to fail without the fix.

**Found by** CI.
