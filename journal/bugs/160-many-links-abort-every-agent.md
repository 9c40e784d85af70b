# 160: a graph of over 350,000 links aborted every agent, again after each restart

**How it showed.** The coordinator died at an assertion, then each agent that took over. The array with two polarisations has 525,952 links.

**Cause.** The links' peaks were one value in etcd, and again part of one record of the plan. A value may have 1 MiB.

**Fix.** Whatever grows with the graph is paged: every record of a run (`cluster/records`), and the peaks and the progress note (`cluster/paged_value`).
An event's text and a machine's name are bounded. A write or a message that is too large all the same now fails, with an error, and does not end the process.

**Test.** `tests/system/failover/agents_survive_a_graph_of_many_links.py`, which no longer accepts a refusal of the graph; `tests/sim/runs/large_values_test.cpp`.

**Cost.** The records in etcd have another format. A large value takes one write for each page.

**Found by** the review that listed the known bugs at c29404f.
