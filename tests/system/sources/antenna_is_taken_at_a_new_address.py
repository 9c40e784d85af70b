#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fix of 736 causes. docs/digitisers.md: "A receiver takes the stream that it is told to", so a new
one takes what is coming.

A digitiser comes back under another address, as after a reboot or a change of its card, with the same station and stamps. Both receivers leave it out, and status
says so. The operator kills the head's receiver. The new one would take the only stream that there is, but the standby, which hears nothing of its own, tells it of the
old one. Nothing is ever logged again. With MOVE=0 the address stays, and the feed goes on."""
# Bug: 838
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Moving(Digitiser):
    address = 0
    def run(s):
        outs, began = [socket.socket(type=socket.SOCK_DGRAM) for _ in "ab"], time.time()
        for i, out in enumerate(outs): out.bind((f"127.0.0.{10 + i}", 0))
        while s.on:
            for p in s.c.ports.values(): outs[s.address].sendto(s.packet(s.sent), ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE + " --sender 127.0.0.10,127.0.0.11", standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Moving(c); need(steady(c), "no standby"); time.sleep(4); need(before := steady(c), "no standby")
    digitiser.address = int(os.environ.get("MOVE", 1)); time.sleep(3); os.kill(before["source_pid"], signal.SIGKILL); sent = digitiser.sent
    went_on = until(lambda: dish(c).get("acked", 0) > sent + 2000, 45)
    print(f"{dish(c)['acked']} of {digitiser.sent} rounds are logged; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
