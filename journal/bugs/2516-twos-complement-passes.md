# 2516: VDIF in two's complement was logged as offset binary

**How it showed.** Noise of rms 34 became rubbish of rms 102, with exit code 0 and no word. The wrong `--symmetric` got a line on standard error, and was logged too.

**Cause.** No header states the coding, and only the mean of 4 bits was measured.

**Fix.** `CodingCheck` counts the first values, which wait for it, and [refuses either mistake](../observatory/proven-streams.md#the-coding) by the option's name.

**Test.** `radio/tests/system/vdif/wrong_coding_is_refused.py`, and `Vdif.TheWrongSignBitIsRefusedAtAnyUsualLevel` with the two beside it.
