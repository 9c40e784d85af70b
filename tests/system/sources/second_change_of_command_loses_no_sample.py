#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. Nothing fails: a receiver's command is changed, and changed again (or back) a second later.
The time in which the standby starts is logged as flags, though the head's receiver is running and has those samples. With `once` nothing is lost.

agent/sources/sources.cpp, drop_outdated: the job in between, which never had a process at the head, calls admit_source(feed, 0) as it is dropped. That fences the
receiver which the fix of 367 keeps running, just as the standby is started again."""
# Bug: 661
# Cases: back
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    def submit(option, *more): write_graph(c, "sleep 0.5; " + RECEIVE + option, standby=True); need(c("submit", c.graph, *more).returncode == 0, "submit")
    cluster_with_ports(c, 5); submit("", "--machines", 5); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    submit(" --hold 77"); time.sleep(1)
    if "once" not in sys.argv: submit("" if "back" in sys.argv else " --hold 78")
    time.sleep(8); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
