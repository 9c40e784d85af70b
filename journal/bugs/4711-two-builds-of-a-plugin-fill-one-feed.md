# 4711: Two builds of a plugin filled one feed

**Symptom.** A standby restarted with a new build, and the second that it supplied was conjugated.

**Cause.** A stream was known by the plugin's path alone.

**Fix.** The command has the hash, if `correlator` found the file, and a receiver refuses another build. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/system/packets/boards_test.py`, `test_a_receiver_of_the_cluster_refuses_what_contradicts_its_graph`.

**Found by** a trial.
