# 1923: A file of gains puts the next scan off

**How it showed.** While the antennas stand, the operator loads a bandpass of 4,096 lines, which is confirmed at once. A `scan now` after it begins 8.8 s late, at 500 rounds a second. Until then, what the dishes sample on the new field is given to the old one. 512 inputs of 4,096 channels would make that 105 s at 20,000 rounds a second. Only the round in the confirmation shows it.

**Promise.** `now` is when the next integration begins, and no sum holds another field (docs/correlator.md).

**Cause.** The control feed carries one line a round, and `Controller::send_orders` logs them all at once, however far that is ahead of the antennas. Every later order comes behind them.

**What is fixed.** While the antennas sample in real time, `operate` keeps a file's lines only a little ahead of them, and a scan overtakes the rest (`ControllerLiveTest.AScanOvertakesAFileOfGains`). Another operator's scan began 1.4 to 1.5 s after it was typed. The file is confirmed that much later, once its last line is logged.
On a starved host the same trial gave 2.5 to 11 s.

**A side effect, now fixed.** While the lines wait, the attendant and other orders may take rounds that they need. So `gains FILE from=R` could miss R, where 5a247431 had met it. A file for a round that is still to come now waits only while it has a minute to spare (`ControllerLiveTest.AFileOfGainsKeepsItsRoundThoughTheOperatorIsHeldUp`).
The cost is that a file with less to spare is logged at once, and so puts a later scan off as before.

**The last fix.** No file is logged ahead of the antennas any more. One that cannot go in step with them is refused, and so is a `now` whose round other orders have taken. See [orders hold or are refused](../observatory/orders-hold-or-are-refused.md).

**Test.** `radio/tests/system/attendant/scan_is_not_put_off_by_a_file_of_gains.py`

**Found by** a tester of the clients and connectors.
