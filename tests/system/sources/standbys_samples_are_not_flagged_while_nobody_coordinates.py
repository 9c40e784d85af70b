#!/usr/bin/env python3
"""A loss. docs/sources.md: if the receiver at the head fails, "or loses packets that the standby gets [...], the head goes to the standby, and no sample
is lost". docs/digitisers.md, of failures in the cluster: "None that is over within --hold seconds costs a sample."

etcd stands still for 6 s, well within --hold. Meanwhile the head's machine misses 1 s of packets. The standby has
every packet. But the receiver at the head waits for a hand-over for 1.5 s by its own clock, whether or not anybody can make one, and then logs flags.
With PAUSE=0 etcd runs, and no sample is lost."""
# Bug: 601
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE + " --hold 60", standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    if os.environ.get("PAUSE") != "0": c.sig("etcd", signal.SIGSTOP)
    digitiser.deaf = {before["machines"][0]}
    time.sleep(1); digitiser.deaf = set(); time.sleep(5); c.sig("etcd", signal.SIGCONT)
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds ({len(lost) / PER_SECOND:.1f} s) are flags, though the standby got them")
    sys.exit(int(bool(lost)))
