#!/usr/bin/env python3
"""The fix of 661 misses this. docs/sources.md: after a change of command "a receiver with a standby [starts again] 5 s after that has, so no sample is lost".

Nothing fails. A receiver, which takes a second to start, has its command changed, and changed again just as the head's receiver is being started again, 5 s later.
The standby, which alone has those samples, is killed at once, and they are logged as flags. With `early` the second change comes at 4.6 s, and the head's
receiver is killed 0.4 s later, before the new standby listens. With `once` nothing is lost.
With `frozen` there is one change, made just after the head's receiver has been stopped by a signal. The standby, which alone has the samples since, is killed.

Cause (src/agent/sources/sources.cpp): may_linger counts 5 s from the first change, whatever the standby is doing by then, and a standby never lingers, whatever it holds."""
# Bug: 725
# Cases: early, frozen, just-frozen
import sys
sys.dont_write_bytecode = True
from support.lab import *

if "just-frozen" in sys.argv: sys.argv.append("frozen")  # Before its agent can have noticed.
with Lab() as c:
    def submit(option, *more): write_graph(c, "sleep 1; " + RECEIVE + option, standby=True); need(c("submit", c.graph, *more).returncode == 0, "submit")
    cluster_with_ports(c, 5); submit("", "--machines", 5); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    if "frozen" in sys.argv: os.kill(before["source_pid"], signal.SIGSTOP); time.sleep(0 if "just-frozen" in sys.argv else .3)
    submit(" --hold 77")
    if "early" in sys.argv: time.sleep(4.6)
    elif "frozen" not in sys.argv: need(until(lambda: dish(c).get("source_pid") != before["source_pid"]), "the head's receiver was not started again"); time.sleep(.2)
    if not {"once", "frozen"} & set(sys.argv): submit(" --hold 78")
    time.sleep(12); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
