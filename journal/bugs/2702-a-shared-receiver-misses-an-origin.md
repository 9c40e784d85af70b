# 2702: A shared receiver never learnt the origin of a run that joined it

A rehearsal's stamps count from its submission, and a receiver read that origin once, at its start. Runs with one command share a receiver. If the later run had started it, the earlier run's digitiser was `early` for good. A restart helped only if that run had the lower id.

**Fix.** The job has the origin of every run that has opened it, and the receiver reads them again until it has taken a packet.

**Test.** `tests/system/sources/shared_receiver_learns_of_a_resumed_rehearsal.py`
