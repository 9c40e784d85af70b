# 1922: A failure in the cluster makes `scan now` take effect in the past

**How it showed.** Two machines of three are down for 6 s, and the senders hold their samples. A `scan now` that is given after 5 s holds from 4 s before it was typed. What was sampled on the old field is phased and labelled for the new one, at full weight. No antenna is dead, and no sample is lost.
So it is while the attendant hangs, whenever the median antenna has logged just as far as the slowest. Two orders then get the same round. It was also seen in a guest, just after its host was resumed.

**Promise.** B12: a failure never costs a right answer. `now` is when the next integration begins (docs/correlator.md).

**Cause.** `Controller::present` goes by what is acknowledged, and never by the clock, even if the stamps are UTC. `send_orders` fixes `due` at the first status. And `present` is 0 if no antenna lags, which leaves `now` to the control feed's end, however old. This is beyond [1628](1628-dead-antenna-backdates-scan-now.md).

**Fix.** An order is stamped when it is read, also while the cluster does not answer. `now` is the later of where the logs were and what was being sampled by that clock. The control feed is always filled up to there, whatever the attendant has done.
The clock is passed over if the logs keep their pace though they are over a second behind it, since it must then be wrong. So it is if they are over ten minutes behind, as a recording's are.

**What was rejected.** The clock alone: a laptop that is five minutes fast would put every scan off by that.

**Cost.** A new `operate` watches logs that lag for a second before it orders. `ControllerLiveTest.*` has the cases.

**A second fix.** The clock was still passed over in an outage of over ten minutes, and since [2062](2062-scan-now-in-a-fresh-recording.md) in any run that was submitted over a minute late. Now an `operate` that has once seen the logs at the clock's pace, and within a second of it, goes by the clock in both. That costs nothing more.

**The last fix: refuse the twin.** An `operate` that is started only during such an outage sees logs that stand behind the clock, just as those of a recording do between two files. It now refuses `now` there, and `--now clock` or `--now logs` settles it. See [orders hold or are refused](../observatory/orders-hold-or-are-refused.md).
We thought of taking a run for live once its logs pass the time of its submission. But files that are fed while the next is being recorded do that too.
`radio/tests/system/attendant/scan_now_is_not_backdated_in_a_late_run.py` and `ControllerLateTest` have the cases.

**Test.** `radio/tests/system/attendant/scan_now_is_not_backdated_by_an_outage.py`

**Found by** a tester of the clients and connectors.
