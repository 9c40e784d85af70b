# 2304: A head whose receiver has overflowed takes the feed back from its standby

**How it showed.** A feed waits, and only the standby can write its spool. When the log comes to the overflow, the head goes to and fro between the two, often several times at one round. In one run of eight, a round was flagged that the standby had.

**Promise.** If the head's receiver loses packets that the standby gets, the head goes there, and no sample is lost (docs/sources.md).

**Cause.** Only a standby called itself cold for samples that it had dropped. At the head it said that it was warm, so it was the one to rescue the feed from its successor.

**Fix.** Where a feed has several receivers, any that lacks dropped samples is cold (`Forwarder::warmth`). The head goes to the standby once, and stays until the log has passed them.

**Cost.** A head that overflows beside a warm standby is moved even if a few packets could have been fetched from that. With no standby nothing has changed.

**Test.** `tests/system/sources/head_that_overflows_gives_way_to_its_standby.py`. The loss is a race, so it also fails on the move back.

**Found by** the developer who wrote the spool.
