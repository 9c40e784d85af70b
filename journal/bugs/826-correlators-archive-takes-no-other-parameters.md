# 826: A span of a correlator's archive could not be audited with any other parameter

`audit --graph --from` was refused, and from round 0 the label differed at once, and hid the node that the change mattered to.

**Cause.** Since [722](722-ms-takes-an-edited-graph.md) the label has a checksum of every node's parameters, in its first state too.

**Fix.** An audit leaves that checksum as it was observed. The output of `replay` must say which graph made it, so that of a correlator's archive with `--graph` still starts from round 0, or after `import`, and says so.

**Test.** `radio/tests/system/correlator/archive_takes_other_parameters.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
