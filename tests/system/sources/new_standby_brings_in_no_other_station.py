#!/usr/bin/env python3
"""A wrong answer, which the fixes of 254 and 365 miss. docs/digitisers.md: a packet of another station is `foreign`, and "A receiver takes the stream that it is told to".

A feed has a standby, and both receivers follow station 1. Station 9 begins to reach the same port, and is left out. Station 1 is then silent for 10 s, in which the
standby's machine is lost. The new standby hears only station 9, and takes that. The head is starved and the standby "has the next rounds", so the head goes there, and
station 9's samples are logged as the feed's, although the head's receiver is running and knows better. With KILL=0 nothing wrong is logged."""
# Bug: 736
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Two(Digitiser):
    own, other = True, False
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while s.on:
            second = bytearray(s.packet(s.sent)[:32] + b"\x82" * FRAME); second[12] = 9
            for p in s.c.ports.values():
                for packet in [s.packet(s.sent)] * s.own + [second] * s.other: out.sendto(packet, ("127.0.0.1", p))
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
    print(f"{len(others)} rounds have the other station's samples, {sum(n >= returned for n in others)} of them after the feed's own came back;",
          f"head {dish(c)['machines'][0]} (was {before['machines'][0]}); problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
