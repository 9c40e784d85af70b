#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. The head's machine misses one packet, which its standby gets. It is logged as flags."""
# Open: by timing
import sys
sys.dont_write_bytecode = True
from sources_lab import *

class Lossy(Digitiser):
    poor, missed = None, None
    deaf = property(lambda s: {s.poor} if s.sent == s.missed else set(), lambda s, _: None)

with Lab() as c:
    cluster_with_ports(c, 3); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    digitiser.poor, digitiser.missed = before["machines"][0], digitiser.sent + 100
    need(until(lambda: dish(c).get("acked", 0) > digitiser.missed + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"rounds {lost} are flags, though the standby got them")
    sys.exit(int(bool(lost)))
