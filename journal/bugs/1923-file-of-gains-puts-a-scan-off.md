# 1923: A file of gains puts the next scan off

**Open.** The operator loads a bandpass of 4,096 lines, which is confirmed at once. A `scan now` after it begins 8.8 s late, at 500 rounds a second. Until then, what the dishes sample on the new field is given to the old one. 512 inputs of 4,096 channels would make that 105 s at 20,000 rounds a second. Only the round in the confirmation shows it.

**Promise.** `now` is when the next integration begins, and no sum holds another field (docs/correlator.md).

**Cause.** The control feed carries one line a round, and `Controller::send_orders` logs them all at once, however far that is ahead of the antennas. Every later order comes behind them.

**Test.** `radio/tests/system/attendant/scan_is_not_put_off_by_a_file_of_gains.py`

**Found by** a tester of the clients and connectors.
