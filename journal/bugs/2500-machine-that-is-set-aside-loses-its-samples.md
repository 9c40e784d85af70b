# 2500: A machine that is set aside loses its samples

**How it showed.** An antenna's machine and its standby's were slow to send. Both got every packet, and nothing died. The second was set aside with samples that it had not logged, and the next head flagged them.

**Cause.** Samples could reach the log only from the head's own machine, and a machine that is set aside may not be the head.

**Fix.** The head pulls from every machine on [the list](../observatory/the-list-of-receivers.md), and a machine stays on that until its samples are logged.

**That was not enough.** One run still flagged 868 rounds. It was not traced, but the code had two ways to that. A machine that is set aside counts as down, so the head did not dial it,
and gave it up after 10 s. And an answer that took that long to arrive counted as none. Both are mended in `agent/sources/supplier`.

**Test.** `tests/system/sources/machines_that_are_set_aside_keep_their_samples.py` holds the rule, but pauses the agents, and so passes at 0327ea23 too. The bug itself takes ten machines with throttled networks.
