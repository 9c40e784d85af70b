# 1477: After stamps have stepped back, twice as many sound packets are flagged

**Symptom.** A live digitiser stamps one second twice. The two seconds that follow it have no rival, but `receive` leaves them out as `foreign` and flags them.

**Promise.** A packet's own stamp decides its place, and two streams are left out only while they have other samples for the same time (docs/digitisers.md).

**Cause.** `Rivalry::contradicts` takes a step of up to 1,024 packets for a second stream's turn, and stays in doubt for twice as many. It came with the fix of [1233](1233-two-streams-of-one-host-are-mixed.md).

**Fix.** When one sender repeats its stamps for the first time, the doubt ends as soon as they have caught up.

**Cost.** Two live streams of one host that take turns of over 64 packets look just the same at first. One turn more is logged, perhaps of the other stream, before both are left out.

**Test.** `radio/tests/system/packets/packets_after_a_step_back_are_logged.py`

**Found by** a tester of the fixes to the inputs.
