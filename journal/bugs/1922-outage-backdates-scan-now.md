# 1922: A failure in the cluster makes `scan now` take effect in the past

**Open.** Two machines of three are down for 6 s, and the senders hold their samples. A `scan now` that is given after 5 s holds from 4 s before it was typed. What was sampled on the old field is phased and labelled for the new one, at full weight. No antenna is dead, and no sample is lost.
So it is while the attendant hangs, whenever the median antenna has logged just as far as the slowest. Two orders then get the same round. It was also seen in a guest, just after its host was resumed.

**Promise.** B12: a failure never costs a right answer. `now` is when the next integration begins (docs/correlator.md).

**Cause.** `Controller::present` goes by what is acknowledged, and never by the clock, even if the stamps are UTC. `send_orders` fixes `due` at the first status. And `present` is 0 if no antenna lags, which leaves `now` to the control feed's end, however old. This is beyond [1628](1628-dead-antenna-backdates-scan-now.md).

**Test.** `radio/tests/system/attendant/scan_now_is_not_backdated_by_an_outage.py`

**Found by** a tester of the clients and connectors.
