# 237: a pin on a replay was confirmed, and kept no input

A replay's input lies in the run that it repeats, whose `--retain` and `delete` knew nothing of the replay's pins. They cannot: a replay that has ended is closed, and its plan is not in the map.

Such a pin is now refused with exit code 2, and the message names the run to pin. A replay's own outputs are never trimmed, and need none.

Test: `tests/system/archives/pin_of_a_replay_keeps_its_input.py`, which now follows the message, and audits the replay after trimming. Cost: a pin no longer guards a replay against `delete`.

**Found by** the review that listed the known bugs at c29404f.
