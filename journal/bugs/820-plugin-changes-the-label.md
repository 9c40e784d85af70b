# 820: A plugin that declared one more parameter changed the correlator's label

`audit --plugin` blamed the label in round 0, though the plugin wrote the same bytes, and `ms` refused the night.

**Cause.** The checksum of [722](722-ms-takes-an-edited-graph.md) counted a default once for each stage that declared it, so it depended on the code.

**Fix.** It is made from the file alone: `[defaults.params]` once, and each node's own (`Section::values`).

**Test.** `radio/tests/system/correlator/harmless_plugin_fix_keeps_the_label.py`, which was seen to fail before.

**Cost.** A file with `graph_checksum` gets another label than it did from 722's fix until this one, so an archive of a commit between them audits as `different`; none of those was released. 1923293 and earlier wrote no such file.

**Found by** an independent tester of the operator's tools.
