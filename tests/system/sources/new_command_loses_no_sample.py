#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. Nothing fails: the graph is submitted again with another option for its receiver.
The one at the head and its standby were killed together, and the time between was logged as flags."""
# Bug: 367
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    write_graph(c, "sleep 0.5; " + RECEIVE + " --hold 77", standby=True); need(c("submit", c.graph).returncode == 0, "submit")
    def is_new():
        with contextlib.suppress(OSError): return b"--hold\x0077" in Path(f"/proc/{dish(c).get('source_pid')}/cmdline").read_bytes()
    need(until(is_new), "the new command was not started")
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
