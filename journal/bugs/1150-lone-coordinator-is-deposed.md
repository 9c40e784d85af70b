# 1150: A sound coordinator is deposed when all the other agents restart

Every agent but the coordinator is off for a moment. When they return, they wait 2 s and take over. The old coordinator is then set aside for 2 s more, and its nodes go back too. No round is lost.

**Cause.** Each side waits for the other. A coordinator that is alone gives no pulse, so that the rest can take over if it is the one that was cut off.
An agent that starts sends no report until it has seen a pulse. A client asks for one in that case, but an agent does not.

**Fix.** An agent that starts asks for one too, once it has seen none for 175 ms.

**Test.** `tests/system/failover/sound_coordinator_outlasts_a_restart_of_the_rest.py`.

**Found by** the checker's `empty_mounts`, where it took a feed's head from the one machine that had kept its disk.
