# 4624: `--sample-rate` contradicted the graph

**Symptom.** A stream of twice the graph's rate was logged with `--sample-rate`, as the refusal had advised. Frequencies and times were wrong.

**Cause.** The option took the place of the graph's rate, and they were never compared.

**Fix.** They must agree, also in a receiver that the cluster starts. See [the rule](../observatory/honoured-or-refused.md), with what lost and the cost.

**Test.** `radio/tests/system/packets/boards_test.py`, the two tests of refusals.

**Found by** a trial.
