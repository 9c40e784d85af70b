#!/usr/bin/env python3
"""A loss, which the fix of 784 causes. docs/sources.md: after a change of command a receiver and its standby start again in turn, "so no sample is lost".

A digitiser is turned to another port, and a second later the feed's command is changed to listen there. Both old receivers are deaf, and each keeps its place for 10 s, so neither new one is started.
All that time is flagged, though the standby could have been replaced at once. With CONTROL=1 the feed has no standby, and the new command starts at once.

Cause: Sources::is_receiving (src/agent/sources/sources.cpp) lets both linger, and sources_to_restart (src/coordinator/feeds/standbys.cpp) lets a standby go only beside a head that is warm."""
# Bug: 950
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    standby = "CONTROL" not in os.environ; write_graph(c, RECEIVE, standby); cluster_with_ports(c, 3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 4 * PER_SECOND, 60) and (not standby or steady(c)), "no warm standby")
    c.ports = {m: p + 8 for m, p in c.ports.items()}; time.sleep(1)
    write_graph(c, RECEIVE.replace("$PORT", "$((PORT + 8))"), standby); need(c("submit", c.graph).returncode == 0, "the second submit"); changed = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > changed + 12 * PER_SECOND, 90), "the feed did not go on")
    lost = len(flagged_rounds(c, changed)) / PER_SECOND; print(f"{lost:.1f} s are flagged that were sent after the command had been changed"); sys.exit(int(lost > 5))
