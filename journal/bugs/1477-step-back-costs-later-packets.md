# 1477: After stamps have stepped back, twice as many sound packets are flagged

**Open.** A live digitiser stamps one second twice. The two seconds that follow it have no rival, but `receive` leaves them out as `foreign` and flags them.

**Promise.** A packet's own stamp decides its place, and two streams are left out only while they have other samples for the same time (docs/digitisers.md).

**Cause.** `Rivalry::contradicts` takes a step of up to 1,024 packets for a second stream's turn, and stays in doubt for twice as many. It came with the fix of [1233](1233-two-streams-of-one-host-are-mixed.md).

**What was tried.** To end the doubt as soon as the stamps have caught up. Two streams of one host that take long turns look just the same at first, and [were then mixed](1545-streams-in-turns-are-mixed.md). That was the worse bug, so it was undone.

**Test.** `radio/tests/system/packets/packets_after_a_step_back_are_logged.py`

**Found by** a tester of the fixes to the inputs.
