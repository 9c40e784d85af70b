#!/usr/bin/env python3
"""A wrong answer, which the fix of 736 misses. docs/digitisers.md: a packet of another station is `foreign`, and "A receiver takes the stream that it is told to".

The array's digitisers begin at the same second. The machines get station 1, but the standby's, by a mistake in the network, station 9. The two receivers tell
each other so four times a second, yet the standby is called warm under a clean status. The head's machine is lost, and station 9 is logged as the feed's.
With LATER=2 station 9 begins 2 s later, and none of it is logged by that standby."""
# Bug: 837
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Two(Digitiser):
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while s.on:
            other = bytearray(s.packet(s.sent)[:32] + b"\x82" * FRAME); other[12] = 9
            for m, p in s.c.ports.items():
                if m != astray: out.sendto(s.packet(s.sent), ("127.0.0.1", p))
                elif s.sent >= float(os.environ.get("LATER", 0)) * PER_SECOND: out.sendto(other, ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

def listeners(c):
    table = Path("/proc/net/udp").read_text(); return {m for m, p in c.ports.items() if f":{p:04X} " in table}
with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid") and len(listeners(c)) == 2), "no standby"); time.sleep(3)
    head = dish(c)["machines"][0]; (astray,) = listeners(c) - {head}
    digitiser = Two(c); time.sleep(8); print("warm standby:", dish(c)["standby"], "problems:", c.status()["problems"]); c.kill(head)
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 4000, 40), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} of {len(log) // FRAME} rounds have the other station's samples: {others[:1]} to {others[-1:]}; problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
