#!/usr/bin/env python3
"""A loss. docs/sources.md: if the receiver at the head "loses packets that the standby gets (over 1 in 100, or 10 ms on end), the head goes to the
standby, and no sample is lost".

A tenth of a second of packets is lost before they reach either receiver. Two seconds later the head alone loses 0.3 s, all of which the standby gets.
Both say `lossy` for some seconds, and the coordinator never turns from one lossy receiver to another, so the 0.3 s are logged as flags.
Case steady: 1 packet in 50 is lost before either, and the head loses half of the rest. It is kept for as long as that lasts, and status is clean.
With COMMON=0 nothing is lost before them, and no sample is flagged."""
# Bug: 600
# Cases: steady
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Lossy(Digitiser):
    drops = staticmethod(lambda machine, n: False)
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while s.on:
            for m, p in s.c.ports.items():
                if not s.drops(m, s.sent): out.sendto(s.packet(s.sent), ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    head, first = before["machines"][0], digitiser.sent + 100
    if "steady" in sys.argv: common, own = range(first, first + 7000, 50), [n for n in range(first + 2000, first + 7000) if n % 2 != first % 2]
    else: common, own = range(first, first + 50), range(first + 1000, first + 1150)
    common, own = set(common if os.environ.get("COMMON") != "0" else ()), set(own)
    digitiser.drops = lambda machine, n: n in common or (machine == head and n in own)
    need(until(lambda: digitiser.sent > max(own) - 100), "the digitiser"); status = c.status()
    need(until(lambda: dish(c).get("acked", 0) > max(own) + 500), "the feed did not go on")
    lost = own & set(flagged_rounds(c, first))
    print(f"{len(lost)} of the {len(own)} rounds that only the head missed are flags; head {status['inputs'][0]['machines'][0]} (was {head}), problems: {status['problems']}")
    sys.exit(int(bool(lost)))
