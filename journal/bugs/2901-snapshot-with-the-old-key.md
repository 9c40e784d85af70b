# 2901: etcd from before a change of key was called a wrong key

**Kind.** Hang, with no loss. Every command and every agent that started exited with `wrong key`, though the key was right.

**Cause.** The snapshot is signed with the old key. That looks just like a wrong key, and a record that cannot be checked must not be written over.

**Fix.** The message names this cause too, and the way out: start etcd empty, start the agents, and `recover`. An agent that cannot read etcd also no longer takes its own predecessor, at its own address, for a twin; that has no test.

**Test.** `snapshot_from_before_a_change_of_key_is_named.py`, which takes that way out and reads every round.
