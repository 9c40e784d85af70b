# 2221: After an earlier outage, two `operate` commands still wait for each other

**How it showed.** All antennas began a minute late, which is flagged. Later two die, and each is given as `missing` to an `operate` of its own. Neither gets a flag while the others log 49 s more. By the code, the graph stands for as long as all earlier outages lasted, and then does so again and again.

**Promise.** `missing` logs flags in step with the slowest other antenna, for as long as `operate` runs (docs/correlator.md).

**Cause.** The fix of 1931 goes by `Controller::sampled`, which takes all the flags that a feed has ever had off its end. That is the mistake of [2061](2061-old-flags-cut-a-guest-short.md), which was mended only in `submit`.

**Fix.** That of [2220](2220-missing-antenna-is-flagged-too-far.md), which goes by no count of earlier flags. `Controller::sampled` is gone.

**Cost.** See there. A head that fails may lose its count of the latest flags. By the code, the two could wait again if that befell both feeds at once, at the same round. Starting either `operate` again ends that.

**Test.** `radio/tests/system/attendant/two_operators_go_on_after_an_earlier_outage.py`

**Found by** a tester of the clients and connectors.
