# 2500: A machine that is set aside loses its samples

**How it showed.** An antenna's machine and its standby's were slow to send. Both got every packet, and nothing died. The second was set aside with samples that it had not logged, and the next head flagged them.

**Cause.** Samples could reach the log only from the head's own machine, and a machine that is set aside may not be the head.

**Fix.** The head pulls from every machine on [the list](../observatory/the-list-of-receivers.md), and a machine stays on that until its samples are logged.

**That was not enough.** One run still flagged 868 rounds, or 0.58 s. The code had three ways to that, and each was put back by itself under the simulated fault:

| put back | rounds flagged, at 200 a second |
|---|---|
| A machine that is set aside counts as down, so the head does not dial it, and gives it up after 10 s. | 158, or 0.79 s |
| An answer that takes 10 s to arrive counts as none. | 0 |
| [It is unlisted too soon.](2681-unlisted-before-its-successor-has-samples.md) | 0 |

So we take the first for the cause, though that run's logs are gone. What is lost is the backlog from before the next receiver began. All three are mended.

**Test.** `Receiving.TwoSlowMachinesLoseNoSample`, in `tests/sim/failover/receivers_test.cpp`. `tests/system/sources/machines_that_are_set_aside_keep_their_samples.py` holds the rule with real agents, which it pauses.
