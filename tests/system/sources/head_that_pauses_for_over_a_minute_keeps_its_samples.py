#!/usr/bin/python3
"""A feed has no standby. Its head's agent pauses for 66 s, which is less than --hold. No sample may be flagged."""
# Bug: 1207
import signal
import time

from support.lab import RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, until, write_graph

with Lab() as c:
    cluster_with_ports(c, 4)
    write_graph(c, RECEIVE + " --hold 200")
    ok(c("submit", c.graph, "--machines", 4))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 1500 and c.healthy(), 60), "nothing is logged")
    before = until(lambda: dish(c))
    agent = c.procs[before["machines"][0]]
    agent.send_signal(signal.SIGSTOP)
    need(until(lambda: dish(c).get("source_pid") not in (None, 0, before["source_pid"])), "no other was started")
    time.sleep(66)
    agent.send_signal(signal.SIGCONT)
    sent = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > sent + 1500, 60), "the feed did not go on")
    assert flagged_rounds(c, before["acked"]) == []
