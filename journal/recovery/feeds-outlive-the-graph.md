# The feeds outlive the graph

**Problem.** A stage that crashed three times ended the run, and with it the sources, standbys and receivers. In one trial 600 of 6,000 rounds were logged.
Output can be computed again; the sky cannot. The cause was one word, `ended`, which stood both for "the nodes have stopped" and for "no more input is wanted".

**Options.**

| | for | against |
|---|---|---|
| Every failed run logs | no new state | Failed runs stored by earlier releases would start their sources after an upgrade. |
| The run stays `running`, with a failure beside it | feeds need no change | Recomputation, seals of outputs, exports and readers all rely on a failed graph having ended. |
| A flag in the plan | | A new version of three records, and the index and the summaries would lack it. |
| **A new state, `failed_but_logging`** | Stored records keep their meaning, and every copy of the state has it. | Each use of `ended` had to be judged. |

**Chosen.** The last. `ended` is about the graph and `under_way` about the run. `stop` leads to `failed`, which is what earlier releases stored.
Only a run with feeds of its own enters the state, and only from `running`: a stopped run that meets the crash again while it mends an output stays stopped.

**What followed from it.**

- A source that prints was read at most 256 MiB beyond the graph, which is 3 s of an antenna. That limit is lifted once the graph has failed, except for `--synthetic`, whose noise would only fill the disks.
- A resumption began a new schedule at the checkpoint. After an hour of logging, the graph would have stayed an hour behind, and a printing source would have been held for that hour. It now keeps the schedule, unless the rate or the pacing is changed.
- `tidelock run` is the cluster, so it stays until it is interrupted or stopped, or every feed has `--rounds`. Then it exits 1.
- The time until the room ends is no entry in `problems`, since operators wait for that list to empty before they switch a machine off.

**Checked by** `tests/system/sources/failed_run_test.py`, and by the simulator's `--sources` trials. In three of ten that have feeds, a stage breaks, and is mended only once every feed has been logged to its end.
