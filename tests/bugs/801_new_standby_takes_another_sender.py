#!/usr/bin/env python3
"""A wrong answer. As in 736, but the other sender gives the same station, and differs only in its address. The new standby takes it, and is given the head."""
# Open: by timing
import sys
sys.dont_write_bytecode = True
from sources_lab import *

class Two(Digitiser):
    own, other = True, False
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        other = socket.socket(type=socket.SOCK_DGRAM); other.bind(("127.0.0.9", 0))
        while s.on:
            second = bytearray(s.packet(s.sent)[:32] + b"\x82" * FRAME)
            for p in s.c.ports.values():
                for wire, packet in [(out, s.packet(s.sent))] * s.own + [(other, second)] * s.other: wire.sendto(packet, ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Two(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    digitiser.other = True; time.sleep(1); digitiser.own = False; time.sleep(2)
    if os.environ.get("KILL") != "0": c.kill(before["standby"])
    time.sleep(8); digitiser.own = True; returned = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > returned + 3000), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} rounds have the other sender's samples, {sum(n >= returned for n in others)} of them after the feed's own came back;",
          f"head {dish(c)['machines'][0]} (was {before['machines'][0]}); problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
