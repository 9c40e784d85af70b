#!/usr/bin/env python3
"""A wrong answer, which the fix of 736 misses. docs/digitisers.md: a packet of another station is `foreign`.

As in 736, station 9 reaches the feed's port, its own station 1 falls silent, and the standby's machine is lost. The new standby is told of station 1, and leaves
station 9 out. Still in that silence the head's machine is lost too. The next standby is told nothing, takes station 9, and is given the head, although the receiver
there knows better. Station 9 goes on being logged after station 1 is back. With KILLS=1 nothing wrong is logged."""
# Bug: 832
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
    cluster_with_ports(c, 6); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 6).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Two(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    digitiser.other = True; time.sleep(1); digitiser.own = False; time.sleep(2)
    c.kill(before["standby"]); time.sleep(8)
    if os.environ.get("KILLS") != "1": c.kill(dish(c)["machines"][0])
    time.sleep(10); digitiser.own = True; returned = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > returned + 3000), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} rounds have the other station's samples, {sum(n >= returned for n in others)} of them after the feed's own came back; problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
