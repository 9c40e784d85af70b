#!/usr/bin/python3
"""A feed has no standby. Its head's agent pauses, and then that of the next head. Both are back well within --hold, and
the first receiver has held every sample. With --control only the first pauses."""
# Bug: 1478
import os
import signal
import sys
import time

from support.lab import RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, until, write_graph

with Lab() as c:
    def successor(*paused):
        """The receiver need not be on the head's machine, since they share a host."""
        def has_moved(feed):
            hears = any(each["state"] == "hearing" and each["machine"] not in paused for each in feed["receivers"])
            return hears and (len(paused) == 3 or feed["machines"][0] not in paused)  # Two of five take no input.

        found = until(lambda: (now := dish(c)) and has_moved(now) and now)
        need(found, "no other receiver was started")
        return found

    cluster_with_ports(c, 5)
    write_graph(c, RECEIVE + " --hold 60")
    ok(c("submit", c.graph, "--machines", 5))
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 1500 and c.healthy(), 60), "nothing is logged")
    first = until(lambda: dish(c))
    agents = [c.procs[first["machines"][0]].pid]
    os.kill(agents[0], signal.SIGSTOP)
    second = successor(first["machines"][0])
    time.sleep(2)
    if "--control" not in sys.argv:
        listeners = [each["machine"] for each in second["receivers"] if each["pid"] == second["source_pid"]]
        paused = {second["machines"][0], *listeners} - {first["machines"][0]}
        for name in paused:
            agents.append(c.procs[name].pid)
            os.kill(agents[-1], signal.SIGSTOP)
        successor(first["machines"][0], *paused)
    time.sleep(1)
    for agent in agents:
        os.kill(agent, signal.SIGCONT)
    sent = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > sent + 1500, 100), "the feed did not go on")
    lost = flagged_rounds(c, first["acked"])
    print(f"{len(lost)} rounds are flags, of {sent - first['acked']} that were sent during the pauses")
    sys.exit(int(bool(lost)))
