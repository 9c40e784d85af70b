#!/usr/bin/env python3
"""A hang, since bugs 153 and 363 were fixed. docs/sources.md: "If the head should be elsewhere [...] the standby goes there first, and the head follows once it is warm";
"A drain of the head waits for as long as its receiver is the only one with samples."

The standby's machine loses 1 packet in 20 (a bad cable), and three other machines get them all. The standby is rightly not warm, but only a deaf one is ever replaced, or is a
problem in status. So the feed has no warm standby for the rest of the night under a clean status, and a drain of the head never ends. With LOSE=0 it ends in seconds."""
# Bug: 608
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Lossy(Digitiser):
    bad = None
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while s.on:
            for m, p in s.c.ports.items():
                if m != s.bad or s.sent % 20: out.sendto(s.packet(s.sent), ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby")
    if os.environ.get("LOSE") != "0": digitiser.bad = before["standby"]
    time.sleep(15); print(f"after 15 s the warm standby is {dish(c)['standby']} (was {before['standby']}); problems: {c.status()['problems']}")
    drain = c.start("drain", [T, "drain", *c.at, before["machines"][0]]); ended = until(lambda: drain.poll() == 0, 60)
    print(f"the drain ended: {bool(ended)}; head {dish(c)['machines'][0]} (was {before['machines'][0]}); problems: {c.status()['problems']}; it said: {(c.root / 'drain.log').read_text()[-300:]}")
    sys.exit(int(not ended))
