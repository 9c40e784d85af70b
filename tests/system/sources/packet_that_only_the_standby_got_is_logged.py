#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. The head's machine misses one packet, which its standby gets. It was logged as flags.

With EVERY, for 10 s the head misses one packet in so many, the standby another, and a third reaches neither. Only those may be flags."""
# Bug: 369
# Cases: EVERY=250, EVERY=70
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Lossy(Digitiser):
    misses = None
    deaf = property(lambda s: s.misses(s.sent) if s.misses else set(), lambda s, _: None)

with Lab() as c:
    cluster_with_ports(c, 3); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    head, first, every = before["machines"][0], digitiser.sent + 100, int(os.environ.get("EVERY", 0))
    end, everyone = first + (10 * PER_SECOND if every else 1), set(c.machines)
    def misses(n):
        if not first <= n < end: return set()
        return {0: everyone, 3: {head}, 20: everyone - {head}}.get(n % every, set()) if every else {head}
    digitiser.misses = misses
    need(until(lambda: dish(c).get("acked", 0) > end + 500, 60), "the feed did not go on")
    lost = [n for n in flagged_rounds(c, before["acked"]) if misses(n) != everyone]
    print(f"rounds {lost} are flags, though a receiver got them")
    sys.exit(int(bool(lost)))
