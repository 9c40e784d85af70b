# 727: `reference` put what a stage printed among the frames

**Cause.** The stages run in its own process, and shared its standard output.

**Fix.** Theirs now leads to standard error.

**Test.** `tests/system/cli/reference_leaves_out_what_a_stage_prints.py`.

**Found by** an independent tester of the clients and connectors.
