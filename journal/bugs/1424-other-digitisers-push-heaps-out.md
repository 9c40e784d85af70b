# 1424: in a capture of the whole array, other digitisers' SPEAD heaps push a station's own out

**Open.** A capture has every packet of 512 digitisers, in heaps of four packets. `receive --station` logs 8 of 40 heaps and exits 0, or flags some as `missing`, or says that there are none, by how many are under way at once. With `--sender` too, all are logged.

**Promise.** Heaps may have several packets, and those of other stations are only counted as `foreign` (docs/digitisers.md).

**Cause.** `HeapAssembler::join` keeps 256 unfinished heaps of all senders together, and drops the oldest uncounted. The station is looked at only once a heap is whole.

**Test.** `radio/tests/system/captures/heaps_survive_those_of_the_whole_array.py`

**Found by** a tester of the clients and connectors.
