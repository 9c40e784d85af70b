# 1424: in a capture of the whole array, other digitisers' SPEAD heaps push a station's own out

**Symptom.** A capture has every packet of 512 digitisers, in heaps of four packets. `receive --station` logs 8 of 40 heaps and exits 0, or flags some as `missing`, or says that there are none, by how many are under way at once. With `--sender` too, all are logged.

**Promise.** Heaps may have several packets, and those of other stations are only counted as `foreign` (docs/digitisers.md).

**Cause.** `HeapAssembler::join` keeps 256 unfinished heaps of all senders together, and drops the oldest uncounted. The station is looked at only once a heap is whole.

**Fix.** Unfinished heaps are limited by their memory, to the 64 MiB that 256 of the largest could take. That is about 10,000 of a digitiser's. To drop other stations' packets at once is not possible, since a sender may name the station in a heap's first packet only.

**Cost.** A stream that loses parts of heaps now uses that memory in time.

**Test.** `radio/tests/system/captures/heaps_survive_those_of_the_whole_array.py`

**Found by** a tester of the clients and connectors.
