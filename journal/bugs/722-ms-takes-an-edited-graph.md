# 722: `ms` took the output of a graph that had been edited by hand for that of the original

It exited 0, with the wrong times, frequencies or positions.

**Cause.** A label named its graph by a constant, which `correlator` had written into the file.

**Fix.** Whoever reads a graph file fills in a parameter `graph_checksum`, if a node gives one, from the names, stages, inputs and parameters of all the nodes. The label mixes that in.

**Test.** `radio/tests/system/correlator/ms_refuses_output_of_an_edited_graph.py`.

**Cost.** Older programs refuse a file that `correlator` writes now. A file that an older one wrote gives the same bytes as before, so its hand-made copies are told apart only once `graph_checksum = 0` is added to their labels.

**Found by** an independent tester of the clients and connectors.
