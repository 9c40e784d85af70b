#!/usr/bin/env python3
"""A loss. docs/sources.md: when a command is changed, "a receiver and its standby [start again] in turn, each once the other is warm, so no sample is lost".

A digitiser sends its packets in one burst each second, with none missing. The feed has a warm standby, and its command is changed to one that takes two seconds to
start. Both old receivers are ended in the first pause between two bursts, and the samples until the new ones listen are flagged. Even with a command that starts
at once, the part of a round that they held is. With CONTROL=1 the same packets are sent evenly, and nothing is lost.

Cause: Forwarder::warmth says deaf after 0.4 s of silence, since it goes by the last interval alone, which lies within a burst; and
Sources::may_linger (src/agent/sources/sources.cpp) ends an outdated receiver for good at the first look that finds it deaf."""
# Bug: 784
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Bursts(Digitiser):
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while s.on:
            for p in s.c.ports.values(): out.sendto(s.packet(s.sent), ("127.0.0.1", p))
            s.sent += 1; second, within = divmod(s.sent, PER_SECOND)
            time.sleep(max(0, began + second + within / PER_SECOND * (1 if "CONTROL" in os.environ else .1) - time.time()))

with Lab() as c:
    write_graph(c, RECEIVE, standby=True); cluster_with_ports(c, 3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    digitiser = Bursts(c); need(until(lambda: dish(c).get("acked", 0) > 4 * PER_SECOND, 60), "no samples")
    before = steady(c); need(before, "no warm standby")
    write_graph(c, "sleep 2; " + RECEIVE, standby=True); need(c("submit", c.graph).returncode == 0, "the second submit")
    need(until(lambda: dish(c).get("source_pid", 0) not in (0, before["source_pid"]), 90), "the command was not changed")
    end = digitiser.sent + 8 * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > end, 90), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); digitiser.on = False
    print(f"{len(lost)} rounds are flagged since the command was changed"); sys.exit(int(bool(lost)))
