# 1426: with a `--patience` of over 2 s, an antenna that returns loses its first samples to flags

**Symptom.** With `--patience 5`, 2.3 s of packets that came in order and on time are flags, though the receiver counts them as `taken`. With 3, up to 1.2 s are.

**Promise.** The flags for a silent antenna stop when it sends again (docs/correlator.md).

**Cause.** `Sequencer::settle_first` waits the whole patience at the outage, and shows no sign of life meanwhile. The flags trail the array by a fixed `Attendant::kTrail` of 2 s.

**Fix.** A receiver that holds samples behind a gap *claims* their first round at the log's head, ten times a second. While that lasts, the head takes no other writer's flags for that round. A writer never waits at its own claim, so two receivers cannot wait for each other.

A word to the agent would have helped only receivers that the cluster starts. A round of flags as a sign of life would have taken that round from a standby.

**Cost.** A field in each append. If the receiver dies, the flags wait for 2 s more.

**Test.** `radio/tests/system/attendant/patient_receiver_loses_nothing_at_a_return.py`

**Found by** a tester of the clients and connectors.
