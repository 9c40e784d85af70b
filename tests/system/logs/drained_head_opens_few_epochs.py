#!/usr/bin/env python3
"""A drain may cost time and no more; a log gets a new segment for a failure, and not all the time.

A feed's head and its standby are drained, and the other machines' receivers take a while to get warm (here they get no packets for 20 s). The head rightly waits.
But meanwhile its log opens epoch after epoch, each with a segment in the plan for good, and a file on each member: coordinator/logs/ensembles.cpp wants a successor
while any member is leaving, and the successor has the same head. With `no-drain` there is none."""
# Bug: 307
# Cases: no-drain
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    pair = before["machines"][0], before["standby"]; digitiser.deaf = set(c.machines) - set(pair)
    def epochs(): return len({path.name.split("-")[1] for path in c.root.glob("m*/runs/*/logs/0-*.log")})
    first = epochs()
    if sys.argv[1:] != ["no-drain"]: [c.start(f"drain-{m}", [T, "drain", *c.at, m]) for m in pair]
    time.sleep(20); opened = epochs() - first
    print(f"the head was {pair[0]} and is {dish(c)['machines'][0]}; {opened} epochs were opened in 20 s; {len(flagged_rounds(c, before['acked']))} rounds are flags")
    sys.exit(int(opened > 20))
