# 1921: A stream that marks the end of each second invalid is dropped whole

**How it showed.** A digitiser marks the last 15% of each second invalid, as for a noise diode. All frames come, with the right numbers. A live receiver logs none of the valid ones, and calls them malformed. A capture or a recording is refused with exit code 2, and told to change its rate. 5a247431 logs them all.

**Promise.** C9 and O9: invalid frames are flagged, and the others are logged in the rounds of their stamps.

**Cause.** `VdifRateCheck::see` is given only valid frames, so each second seems to end early. The invalid frames that follow on bear the rate out.

**Fix.** Invalid frames count towards [the length of their second](1926-wrong-rate-passes-for-good.md): by their stamps if those go on from the stream's, and otherwise by their number.

**Cost.** None is known.

**Test.** `radio/tests/system/packets/stream_that_is_blanked_each_second_is_logged.py`

**Found by** a tester of the clients and connectors.
