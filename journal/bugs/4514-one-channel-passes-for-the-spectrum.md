# 4514: One channel passed for the spectrum

**Symptom.** VDIF of 16 channels was refused for a `--channelised` graph, with advice to change `--sample-rate`. With that, channel 0 alone was logged as spectra.

**Cause.** That of [4624](4624-sample-rate-contradicts-the-graph.md).

**Fix.** The option is refused, and the advice no longer names it where there is a correlator. Such frames are still not read as spectra.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_an_option_that_cannot_be_honoured_is_refused_by_name`.

**Found by** a trial.
