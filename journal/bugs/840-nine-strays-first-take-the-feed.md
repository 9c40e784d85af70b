# 840: Nine or more packets of another station, before the antenna's first, take the feed

**Symptom.** A new feed's receiver hears nine or more packets of another station before any of its antenna: those are logged, and the antenna is counted as foreign. Give `--station` or `--sender`.

**Why no guess can be right.** They look exactly like the antenna's own beginning, followed by an outage in which another station is heard, and there the first stream is the right one. Any limit on a stray burst
has a case on each side of it. Half a second was tried, and logged another station in the place of a true stream ([930](930-early-outage-gives-the-feed-away.md)).

**Fix.** Now [a stream is declared](../observatory/declared-streams.md). The capture is refused until it is told which.

**Test.** `radio/tests/system/packets/nine_strays_first_do_not_take_the_feed.py`.

**Found by** its author, while fixing 930.
