#!/usr/bin/env python3
"""A loss, which the fix of 985 causes. docs/sources.md: after a change of command "a receiver and its standby do so in turn, each once the other is warm, so no sample is lost".

Nothing fails. A feed's command is `tidelock receive` behind a step that takes 5 s, such as setting up a network card, and a remark in it is changed. The new standby passes for warm after 2 s,
before it listens, and the head's receiver is ended. The time between is flagged. With SETUP=0 no sample is lost.

Cause: sources_to_restart (src/coordinator/feeds/standbys.cpp) takes a standby that has yet to speak for a mute one, though the head's receiver speaks."""
# Bug: 933
# Cases: SETUP=0
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 4)
    def submit(remark, *more):
        write_graph(c, f": {remark}; sleep {os.environ.get('SETUP', 5)}; {RECEIVE}", standby=True); need(c("submit", c.graph, *more).returncode == 0, "submit")
    submit("one", "--machines", 4); digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 5000, 60) and steady(c), "no standby"); time.sleep(8); need(before := steady(c), "no standby")
    submit("two"); need(until(lambda: dish(c).get("source_pid") not in (None, 0, before["source_pid"]), 60), "it was not started again")
    time.sleep(15); sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
