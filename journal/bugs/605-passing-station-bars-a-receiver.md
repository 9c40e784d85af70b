# 605: a station that sent for 3 s barred a new receiver for good

**Cause.** A stream that had lasted a second was never forgotten, lest the wrong one be left.

**Fix.** It is forgotten once it has been silent for three times as long as it was heard.

**Test.** `tests/system/sources/passing_station_bars_no_receiver.py`.

**Cost.** If the one that falls silent for so long was the right one, the other is taken, unless `--sender` or `--station` is given.

**Found by** an independent tester, who attacked the fix of 365.
