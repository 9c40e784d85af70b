#!/usr/bin/env python3
"""docs/sources.md: "If the head's machine fails, or the receiver there does, the head goes to the standby, and no sample is lost." The brief: cutting
a node off may cost time, and "never lose ... data that can't be replaced".
The head's machine is cut off from the digitisers for 20 s (a cable, a switch port, a lapsed multicast membership). The standby gets every
packet, and status names it as warm all along. The head is never moved, status lists no problem, and all 20 s are logged as flags."""
# Bug: 151
# Cases: DEAF=1
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(10); need(before := steady(c), "no standby")
    digitiser.deaf = {before["machines"][0]}; time.sleep(float(os.environ.get("DEAF", 20)))
    now = dish(c); print(f"afterwards: sent {digitiser.sent}, acked {now['acked']}, head {now['machines'][0]} (was {before['machines'][0]}), "
                         f"warm standby {now['standby']}, problems: {c.status()['problems']}")
    digitiser.deaf = set(); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds ({len(lost) / PER_SECOND:.1f} s) are flags, though the standby got them")
    sys.exit(int(bool(lost)))
