# 381: a stranger at a dead agent's port could end `tidelock run`

**How it showed.** Somebody with no key listened where the dead coordinator had, and greeted as another version. `run` exited 1, and its cluster ended with it. Another cluster's agent would have done the same.

**Cause.** A client took any refusal of its key or version for final, though whoever refuses has proved nothing.

**Fix.** A session that has ever been answered goes on trying. Any other gives up after 3 s, which outlasts a failover. Readers and feeds give up only if none of three members takes their connection (`linux/cluster/client_session`).

**Test.** `tests/system/security/stranger_at_a_dead_port_cannot_end_the_run.py`.

**Cost.** A command that meets agents of another version says so 3 s later.

**Found by** its author, while fixing 214.
