# 5504: A graph's mask was dropped when its band got another number

**Kind.** Wrong answer, found by a trial of the fix of [4618](4618-channel-orders-move-with-the-tuning.md).

**How it showed.** The old graph masked a transmitter in its upper band. The next had only that band and no mask, and was taken.

**Cause.** Filter banks of two graphs were matched by their band's number.

**Fix.** They are matched by input and nearest frequency. A bandpass need not be stated for a band that the new graph lacks. See [the rule](../observatory/between-runs-by-name.md).

**Test.** `next_run_test.cpp`.
