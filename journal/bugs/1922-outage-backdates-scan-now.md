# 1922: A failure in the cluster makes `scan now` take effect in the past

**How it showed.** Two machines of three are down for 6 s, and the senders hold their samples. A `scan now` that is given after 5 s holds from 4 s before it was typed. What was sampled on the old field is phased and labelled for the new one, at full weight. No antenna is dead, and no sample is lost.
So it is while the attendant hangs, whenever the median antenna has logged just as far as the slowest. Two orders then get the same round. It was also seen in a guest, just after its host was resumed.

**Promise.** B12: a failure never costs a right answer. `now` is when the next integration begins (docs/correlator.md).

**Cause.** `Controller::present` goes by what is acknowledged, and never by the clock, even if the stamps are UTC. `send_orders` fixes `due` at the first status. And `present` is 0 if no antenna lags, which leaves `now` to the control feed's end, however old. This is beyond [1628](1628-dead-antenna-backdates-scan-now.md).

**Fix.** An order is stamped when it is read, also while the cluster does not answer. `now` is the later of where the logs were and what was being sampled by that clock. The control feed is always filled up to there, whatever the attendant has done.
The clock is passed over if the logs keep their pace though they are over a second behind it, since it must then be wrong. So it is if they are over ten minutes behind, as a recording's are.

**What was rejected.** The clock alone: a laptop that is five minutes fast would put every scan off by that.

**Cost.** A new `operate` watches logs that lag for a second before it orders. After an outage of over ten minutes, `now` is still where the logs stand. `ControllerLiveTest.*` has the cases.

**Test.** `radio/tests/system/attendant/scan_now_is_not_backdated_by_an_outage.py`

**Found by** a tester of the clients and connectors.
