#!/usr/bin/python3
"""The head's agent pauses for longer than a standby is waited for, and less than --hold. Its receiver, which has no
standby, runs on and holds every sample. The one that is started in its place must not flag the time between."""
# Bug: 1207
import os
import signal
import time

from support.lab import RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, until, write_graph

with Lab() as c:
    cluster_with_ports(c, 4)
    write_graph(c, RECEIVE + " --hold 60")
    ok(c("submit", c.graph, "--machines", 4))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 1500 and c.healthy(), 60), "nothing is logged")
    before = until(lambda: dish(c))
    agent = c.procs[before["machines"][0]].pid
    os.kill(agent, signal.SIGSTOP)
    need(until(lambda: dish(c).get("source_pid") not in (None, 0, before["source_pid"])), "no other was started")
    time.sleep(4)
    os.kill(agent, signal.SIGCONT)
    sent = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > sent + 1500, 60), "the feed did not go on")
    assert flagged_rounds(c, before["acked"]) == []
