# 5303: `run` fails after a `delete` of the same graph

**Open.** No fix has been tried.

**How it shows.** `run --dir`, `delete --dir`, and then `run` of the same graph in that folder exits 1: "the graph has gone from etcd". It does so every time.

**Cause,** not traced. `run` uploads the graph before it starts the agents, which probably then finish the deletion and take the graph with it.

**Found by** a trial.
