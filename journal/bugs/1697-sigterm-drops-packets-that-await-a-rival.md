# 1697: SIGTERM soon after a step back drops the sound packets since, with exit code 0

**How it showed.** A digitiser stamps one second twice. It then sends 500 packets that have no rival, and the receiver gets SIGTERM. It logs none of those, and exits 0. The last release logged them all.

**Promise.** `receive` ends on SIGTERM once what it holds is logged, and stamps that step back cost none of the packets that follow (docs/digitisers.md).

**Cause.** `Quarantine::finish` drops what waits for a rival, though 3 s of silence would have let it go on. This remains of [1477](1477-step-back-costs-later-packets.md).

**Fix.** A signal judges no packet. The receiver listens on until those that came before it have left the quarantine by the usual rules, whether they wait for a rival or for the rate.
To log them at once was rejected: between two turns of [two streams](1545-streams-in-turns-are-mixed.md), that mixes them.

**Cost.** Such a receiver takes up to 2,048 packets or 3 s of silence longer to end. A second signal ends it at once.

**Test.** `radio/tests/system/packets/packets_that_await_a_rival_are_not_dropped.py`

**Found by** a tester of the fixes to the inputs.
