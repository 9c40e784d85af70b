# 1925: One antenna's flags put a guest `--from now` off

**How it showed.** An antenna is out of service, and the operator gives `missing ant2` and `back ant2 from=R`. A correlator that is then submitted `--from now` begins only at R. Neither `submit` nor status's problems say so, and `tidelock_waiting` keeps TidelockStalled quiet. What retention trims meanwhile is never correlated. By the code, `--to now` moves likewise.

**Promise.** G6 and docs/checklist.md: `--from now` starts the correlator where the recording is.

**Cause.** `logged_by_now` takes the furthest feed, and `back from=R` logs all its flags at once. [1628](1628-dead-antenna-backdates-scan-now.md) has why the furthest antenna is no guide.

**Fix.** `now` is the nearest end of a feed that is not behind any other's count of samples (`client/present_round.hpp`). With no flags that is the furthest feed, as before.

**What was rejected.** The median. Of two feeds it is still the furthest, and with most dead it would cut `--to now` short.

**Test.** `radio/tests/system/correlator/guest_from_now_is_not_put_off_by_one_antenna.py`

**Found by** a tester of the clients and connectors.
