# Serving the page and the metrics

Every agent has to answer Prometheus and a browser. The port asks for no key, the agent's loop carries acknowledgements,
and the same program is started once for every node. So the server must not be lockable by strangers, must not run on
that loop, and must add nothing to a start. All figures are from a shared 32-core host with a load of 60 to 130.

## Which server

cpp-httplib is already linked, for etcd, and its server takes ten lines. But it gives each connection a thread from a
fixed pool. The alternative was Boost.Beast's request parser, which is only headers, on our own event loop: 110 lines,
one request a connection, and the oldest silent connection gives way once there are 256.

`experiments/http/crowd.py` holds idle connections, reopens any that are closed, and tries 5 scrapes with 5 s for each:

| idle connections | cpp-httplib, fixed answer | ours, in a running agent | our thread's CPU |
|---|---|---|---|
| 0 | 5 answered, median under 1 ms | 5, 45 ms | under 1% |
| 100 | 5, 3.7 s | 5, 41 ms | under 1% |
| 1,000 | none | 5, 0.29 s | 5% |
| 5,000 | not tried | 3, 1.4 s | 6% |

Our 45 ms includes asking the coordinator. Accepting is limited to about 3,000 connections a second, which bounds the
CPU and accounts for the 0.29 s. A crowd of 5,000 is more than the kernel's listen queue of 4,096 holds, and then scrapes
are sometimes lost; that is not defended. prometheus-cpp and libevent were not tried: each is another shared library to load
in every node, and the text format takes 30 lines.

Starting `tidelock node` took 6.4 ms of CPU and 481 page faults before all of this, and 6.5 ms and 485 after (medians of
300, alternating). The program grew by 0.3 MB and loads the same libraries.

## Where the figures come from

An agent asks the coordinator for the status when it is asked itself, and keeps the answer for 200 ms. An agent that
nobody watches does nothing. With 900 nodes on 8 machines, 960 scrapes a second spread over all agents took the
coordinator's thread from 8.0 and 9.6% of a core to 10.6 and 10.3% (two turns of 5 s each). 600 agents were not tried.
The coordinator builds at most one answer a step however many ask, but it sends each its own copy.

Each agent gives series only for its own nodes, links and logs. Otherwise 600 agents would each repeat 8,000 series.

## Where events are kept

The plan would have kept them exactly in step with the decisions, but it goes to every agent at every change, and a
node's death and the end of a replay are not changes to it. Memory alone would lose them with the coordinator. So they
have their own key in etcd, written within a quarter of a second; a coordinator that dies loses its last moment's events.

## The page

One canvas, with links batched by colour: 900 nodes take 3 to 17 ms to lay out, and 5 to 36 ms to parse and draw in headless
Chromium with no GPU, over four runs.
The first layout put each node at the mean height of all its writers. That made the observatory's two chains weave across
each other, so now only the previous column counts. Feedback links were first drawn as curves, which cut through
everything; they now run underneath. The rate's history is kept by the page, so it starts empty: Prometheus is for history.
