# 1460: Erased output is computed again with other bytes

A run whose stage is not deterministic had ended, and every copy of its output was erased. The output was computed again, and `read` exited 0 with other bytes.

**Promise.** A saved round is never changed. A stage that gives other bytes on a replay fails the run.

**Cause.** The log's head compares a replay with the saved copies. With none left it stored the new frames unchecked, though the node's records have a fingerprint of each round.
The last rounds of an abandoned tail were made again unchecked too.

**Fix.** A frame that follows from a plugin takes the place of a saved one only if an earlier execution left the same fingerprint (replay_check (since removed)).

- The frames wait in the output's ring until the agent has compared them with the node's records. A difference fails the run, and status names the rounds as lost.
- Those fingerprints are kept apart from the output, also the ones of the present stretch ([1400](1400-recomputation-replaces-saved-rounds.md)).
  Before that, the three disks that took the output took them too, and a stage whose bytes depend on its machine was believed.
- Rounds that no record has, and that no absent machine can bring back, are first run as a trial, whose frames are thrown away. The graph starts again, with new processes for the plugins, and is compared with the trial.
- An abandoned tail's ceiling may be hours ahead, so its trial lasts one second.
- The writer tells the head which rounds it checks. The head refuses the others, should they go missing while a cell runs, and that cell starts again.

In the simulator, a third of the graphs now have a node that passes for a plugin's.

**What failed.** The simulator found two mistakes in the first version. A trial that came to lost input waited there for good, if later rounds were wanted too (`ATrialEndsWhereItsInputIsLost`).
And an agent crashed, since a new cell freed the trials that an older one's check referred to.

**Not chosen.**

| option | why not |
|---|---|
| Give up the rounds that no record has. | See below. |
| Hand the fingerprints to the node, for `node/audit.hpp`. | Its table has 65,536 rounds, and a replay may have millions. |
| Keep a digest of each segment in the plan. | Nothing could be stored before the whole segment had been computed, and a head that dies leaves no digest. |

**Still open.** If the copies and the fingerprints of a round are all gone, nothing is left of the first time. A stage that then agrees with itself, and with every record on the way, is believed.
`output_without_any_fingerprint_never_returns_with_other_bytes.py` shows it. It takes the loss of every copy, and also of every record, or of the power within that stretch.

To refuse every sealed round that has no fingerprint was tried. A sound plugin's output then stayed lost in four tests of `plugins_output_test.cpp`.
One of them, the live case of `ErasedOutputComesBack`, erases no record at all: the power cut that comes with the loss is enough.

No rule is right for both kinds of stage. Take one that wrote A and now writes B each time, and a sound one that always wrote B. What is left of the two runs is the same.
The first must not be given B, and the second is promised B. The promises are made for deterministic stages, so the second wins.

**Cost.** Only where output that follows from a plugin is computed again. Rounds with no record are computed twice. An abandoned tail's output goes on a second later, and every node goes back for it.
The plugins' nodes count a restart at each of those rewinds. The wire has a field more: an empty set in a feed's messages.

**Tests.** `tests/system/logs/erased_output_never_returns_with_other_bytes.py`, fingerprints_outlast_the_outputs_disks.py (since removed) beside it, and `tests/sim/logs/plugins_output_test.cpp`.

**Found by** a tester of the core, as a case of bug 1400.

**Ended by a rule.** [A plugin's output is only copied](../recovery/a-plugins-output-is-only-copied.md) deleted the mechanism above, and with it all that was still open here. The tests are now `tests/sim/logs/plugins_output_test.cpp` and `tests/system/logs/plugins_lost_output_is_replayed_under_a_new_name.py`.
