#!/usr/bin/env python3
"""docs/sources.md: a standby is warm if it "is not losing [packets] unless the head is too", and "a drain of the head waits for as long as its receiver is
the only one with samples".

One packet in four is lost before it reaches any machine, so the head and its standby have the very same samples. `drain` of the head never ends, and status
blames the standby. With `slight`, one in 25 is lost, and it ends at once.

Since the fix of 600, a receiver that loses over 1 packet in 10 says that it is cold. Receivers::both_are_lossy in
coordinator/feeds/standbys.cpp knows only of two that say `lossy`, so no standby is ever ready, and place_for_head waits for one."""
# Bug: 662
# Cases: slight
import sys
sys.dont_write_bytecode = True
from support.lab import *

class Lossy(Digitiser):
    one_in = 0
    def packet(s, n): return b"" if s.one_in and n % s.one_in == 0 else super().packet(n)

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Lossy(c); need(steady(c), "no standby"); digitiser.one_in = 25 if "slight" in sys.argv else 4; time.sleep(5)
    need(now := until(lambda: dish(c)), "status"); r = c("drain", now["machines"][0], timeout=50)
    print("drain:", r.returncode, (r.stdout or r.stderr).decode().splitlines()[-1:], "; problems:", c.status()["problems"])
    sys.exit(int(r.returncode != 0))
