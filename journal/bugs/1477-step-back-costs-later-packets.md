# 1477: After stamps have stepped back, twice as many sound packets are flagged

**How it showed.** A live digitiser stamps one second twice. The two seconds that follow it have no rival, but `receive` leaves them out as `foreign` and flags them.

**Promise.** A packet's own stamp decides its place, and two streams are left out only while they have other samples for the same time (docs/digitisers.md).

**Cause.** `Rivalry::contradicts` takes a step of up to 1,024 packets for a second stream's turn, and stays in doubt for twice as many. It came with the fix of [1233](1233-two-streams-of-one-host-are-mixed.md).

**What was tried.** To end the doubt as soon as the stamps have caught up. Two streams of one host that take long turns look just the same at first, and [were then mixed](1545-streams-in-turns-are-mixed.md). That was the worse bug, so it was undone.

**Fix.** Both attempts decided at a packet's arrival what only later packets can show. Now it waits (`Quarantine`). Any further contradiction drops all that are waiting, so two streams that each lose a few packets are not mixed.
If the doubt ends without one, or the stream is silent for 3 s, they go on with their own times of arrival. They use up no `--hold`, and after a second their first round is claimed, so that no flags pass it.

**Cost.** The feed stands for up to 2,048 packets.

**Test.** `radio/tests/system/packets/packets_after_a_step_back_are_logged.py`, and `Packets.AStepBackCostsNoneThatFollowItWhetherTheStreamGoesOnOrEnds`.

**Found by** a tester of the fixes to the inputs.
