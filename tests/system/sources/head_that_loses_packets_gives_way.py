#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. The head's machine loses a third of the packets for 10 s, or all of them for
0.3 s, while its standby gets every one. No gap is long enough to be an outage, so the head was kept and flagged them all."""
# Bug: 363
# Cases: GAP=0.3
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Lossy(Digitiser):
    poor, loses = None, None
    deaf = property(lambda s: {s.poor} if s.poor and s.loses(s.sent) else set(), lambda s, _: None)

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); time.sleep(10); need(before := steady(c), "no standby")
    gap, first = float(os.environ.get("GAP", 0)), digitiser.sent + 50
    digitiser.loses = lambda n: first <= n < first + gap * PER_SECOND if gap else n % 3 == 0
    digitiser.poor = before["machines"][0]; time.sleep(10); digitiser.poor = None
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags, though the standby got them: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
