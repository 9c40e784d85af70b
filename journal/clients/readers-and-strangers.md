# Keeping readers and strangers out of the way

Ten readers, one of them stuck, and 1,000 idle or hostile connections should slow a graph by no more than 10%.
`bench/bystanders.py` turns each nuisance on and off under a running graph, and compares neighbouring spells.

The stuck reader was never a problem: readers pull one batch at a time, so it holds a socket and nothing else. The nine
healthy ones were. Each cost a read from the page cache, two checksums and a send, all on the agent's one loop, which is
also what takes the output from its ring and saves it.

The host was too busy for rates to tell small changes apart, so each step was judged by the CPU time of that loop, at
20,000 rounds/s. Without readers it used 25 to 28% of a core.

| | what ten readers add to the loop |
|---|---|
| at first | 39% of a core |
| their sockets on a thread of their own (`SideThread`) | 21% |
| and served from the head's latest records, with no read (`RecentRecords`) | 11% |

An agent knows a reader by its key, so `read` and Python's reader always connect with the read-only one. The listener
moved to a thread too, so that handshakes with strangers cost the loop nothing; that step was not measured alone.

The graph's rate with the nuisance, as a share of its rate without: medians, and for the last flat-out run the range. The
graph has 64 feeds on 3 machines, and others kept the host's load between 65 and 110 on 32 cores.

| | flat out, at first | flat out, now | at 20,000 rounds/s, now |
|---|---|---|---|
| ten readers, one stuck | 83% | 86% (73 to 93) | 99% |
| 1,000 idle connections | 99% | 107% (83 to 109) | 101% |
| 1,000 hostile connections | 98% | 114% (94 to 127) | 99% |
| readers and hostile connections | 71% | 81% (73 to 100) | 100% |

Shares above 100% show how large the noise is. At the observatory's rate the target is met. **Flat out, with readers, it is
not shown to be**: the graph then makes up to 55,000 rounds/s, the readers take 2 GB/s over loopback, and they compete
with it for one host's cores and memory. How much of the loss is the agent's needs a quiet host, or readers on machines of
their own. Lowering the side thread's priority might help, but could starve the one reader that matters, and was not tried.
