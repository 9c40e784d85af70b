# 4710: Another user could replace a packet plugin

**Symptom.** A user with no key replaced the file, and the next receiver ran it beside the key.

**Cause.** Nobody looked at who could write it.

**Fix.** A receiver or source that the cluster starts refuses a plugin if the file or a folder above it is another user's, or open to others. The groups of root and of the agents' user are trusted, and access control lists are not read.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_a_receiver_of_the_cluster_refuses_what_contradicts_its_graph`.

**Found by** a trial.
