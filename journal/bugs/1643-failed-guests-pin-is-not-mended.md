# 1643: A guest that has fallen out of its host's retention does not compute its pinned output again

A pinned round of such a guest that loses every copy is called lost, though the pin has kept its checkpoint and its input, and an audit of it says `identical`. To try to resume a stopped guest too late is enough to get there.

**Promise.** docs/audits.md: output within a pin "that loses every copy is computed again from that checkpoint". docs/guests.md: what such a guest "has saved stays".

**Cause.** `Recomputation::may_replay` goes by the words of a failure, and knows only those of a machine, a crash and a hang. This is what is left of [1440](1440-stopped-guests-pin-is-not-mended.md).

**Fix.** The rule is turned round. A run that has failed computes lost output again, whatever the reason, unless a stage has given other bytes or that replay has failed too. Whether it has a checkpoint and the input is asked in any case.

**Cost.** None.

**Test.** `tests/system/archives/failed_guests_pinned_output_is_made_again.py`.

**Found by** a tester of the operator's tools.
