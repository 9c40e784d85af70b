# 365 and 504: a receiver that was started again took another station's stream

Two stations reached one port. After a restart, or as a standby, a receiver took whichever came first, and logged it as the feed's.

**Cause.** What a receiver knows of its stream dies with it.

**Fix.** One that finds several streams under way takes none, and says so, which status shows. `--sender`, or the new `--station`, chooses. Nor does a stray packet become the stream by coming first.

**Test.** `radio/tests/system/packets/new_receiver_takes_no_other_station.py`, `radio/tests/system/packets/next_receiver_takes_no_other_station.py`, `Packets.OfTwoStationsThatAreBothSendingAlreadyNeitherIsChosenByChance` and `Packets.AStrayOfAnotherStationDoesNotBecomeTheStream`.

**Cost.** Such a set-up logs nothing until one of those options is given. A receiver that hears only the wrong station at its start cannot know that without them.

**Found by** its author, while fixing 254, and an independent tester of the sources.
