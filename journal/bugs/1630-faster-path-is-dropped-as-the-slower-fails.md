# 1630: Packets of the faster path are flagged if the slower fails as it returns

**How it showed.** Two paths are 0.4 s apart. The faster is away for a second, and the slower fails from the packet with which it returns. Every packet has come, in time, but 0.3 s of them are counted as `early`, and flagged. So it is if the stamps agree with UTC, and in a capture. With paths 0.9 s apart, some that came by both were lost too.

**Promise.** If the stream comes by two paths, up to a second apart, all that the faster brings is taken (docs/digitisers.md).

**Cause.** By the code, those packets wait as spares, and `Sequencer::use_spares_up_to` drops them unless a second copy has shown that there is a faster path. When the slower fails, none comes. This remains of [1210](1210-packet-of-both-paths-is-flagged.md).

**Fix.** Spares are also taken if they lead up to the packet with which the stream goes on, each within `--patience` of where the next puts it.

**Cost.** If a second stream runs less than a second ahead, and is believed once the first has stopped, it also fills the gap between them.

**Test.** `radio/tests/system/packets/faster_path_that_returns_as_the_slower_fails_is_taken.py`, and `Packets.TheFasterPathIsTakenThoughTheSlowerFailsJustWhereThatReturns`.

**Found by** a tester of the clients and connectors.
