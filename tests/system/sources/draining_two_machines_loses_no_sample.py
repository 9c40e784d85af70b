#!/usr/bin/env python3
"""docs/sources.md: with a standby, when the head should be elsewhere "the standby goes there first, and the head follows once it is warm"; journal/observatory/sources.md:
"A drain ... need[s] no code of [its] own". The brief: never lose data that can't be replaced.
Nothing fails and nothing is switched off. Two machines of a rack are drained together: a feed's head and its standby, which is as a rule the next machine.
Both receivers are killed at once, the head goes to a machine that has none, and the time between is logged as flags. Both drains exit 0."""
# Bug: 153
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(10); need(before := steady(c), "no standby")
    drains = [c.start(f"drain-{m}", [T, "drain", *c.at, m]) for m in (before["standby"], before["machines"][0])]
    need(until(lambda: all(each.poll() == 0 for each in drains), 60), "the drains did not end")
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"])
    print(f"drained head {before['machines'][0]} and standby {before['standby']}; the head is now {dish(c)['machines'][0]}; {len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
