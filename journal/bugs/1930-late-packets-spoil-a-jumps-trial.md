# 1930: After an outage in a capture, a few late packets cost the sound ones, with exit code 0

**How it showed.** A capture has an outage of 0.6 s, and ten packets from 0.4 s after it come 0.7 s late. The 400 sound packets between the two are flags for good, and `receive` exits 0. So it is with SPEAD, in a capture that begins after round 0, and if the ten come by the slower of two declared paths, which lost over 900.
A packet that is less late is dropped itself, also with exit code 0. With no outage, only the late ones are lost, and the exit code is 1.

**Promise.** For a capture, exit code 0 means that the feed has all of it. All that the faster path brings is taken (docs/digitisers.md).

**Cause.** A capture's clock counts packets, so what follows an outage waits in `jumped_` for its trial. To `Sequencer::settle_first` the late ones seem on time, so it flags all before them. `release` then counts the others as stale, and notes nothing. `note_settled_part` looks at a packet only as it comes, when nothing is settled yet.

**Fix.** A packet that seems on time joins a jump on trial if its place there is empty, and it lies amid the others or they go on after it. A stream that comes back from a false jump finds its places taken. A live receiver has the same rule.
When a jump is believed and its packets come again, those that are then too late are noted, so the exit code is 1.

At first the packet had to follow on exactly from one of the others. A long late burst just after a lost packet then still cost 800 sound ones.

**Cost.** If a stream comes back just where a packet of its false jump was lost, the true one of that place is flagged too.

**Test.** `radio/tests/system/captures/late_packets_after_an_outage_cost_no_others.py`, and `Packets.LateOnesOfAJumpOnTrialCostNoOthers`.

**Found by** a tester of the clients and connectors.
