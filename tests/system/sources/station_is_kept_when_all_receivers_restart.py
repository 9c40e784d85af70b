#!/usr/bin/env python3
"""A wrong answer, which the fixes of 736 and 832 miss. docs/digitisers.md: "A receiver takes the stream that it is told to".

Station 9 reaches the feed's port, and is left out. The feed's own station 1 falls silent, and meanwhile the run is stopped and resumed. The command is the same, but station 9 is now
logged as the feed's, and station 1 is left out when it is back, under a clean status. With `alone` there is no standby, and the one receiver is killed instead.
With `undisturbed` nothing wrong is logged."""
# Bug: 920
# Cases: alone, undisturbed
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
    alone = "alone" in sys.argv
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=not alone)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Two(c); need(until(lambda: dish(c).get("acked", 0) > 2500, 60) and (alone or steady(c)), "nothing is logged")
    digitiser.other = True; time.sleep(1); digitiser.own = False; time.sleep(2); before = dish(c)
    if alone: os.kill(before["source_pid"], signal.SIGKILL)
    elif "undisturbed" not in sys.argv: need(c("stop").returncode == 0 and c("submit", c.graph).returncode == 0, "stop and resume")
    until(lambda: dish(c).get("acked", 0) > before["acked"] + 2000, 12); digitiser.own = True; returned = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > returned + 2000), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} rounds have the other station's samples, {sum(n >= returned for n in others)} of them after the feed's own came back; problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
