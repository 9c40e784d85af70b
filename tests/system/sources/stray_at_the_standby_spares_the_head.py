#!/usr/bin/env python3
"""A loss of a whole antenna, which the fix of 736 causes. O9: `receive` logs each packet's samples; docs/sources.md: a standby "writes nothing".

The feed's receivers are waiting for its first packets. A few packets of another station reach the standby's machine alone, and no more ever come. The
standby takes them, and tells the head's receiver, which from then on leaves out the feed's own station as foreign. So does every receiver that is started later.
With STRAYS=0 all is logged."""
# Bug: 833
import sys
sys.dont_write_bytecode = True
from support.lab import *

def listeners(c):
    table = Path("/proc/net/udp").read_text(); return {m for m, p in c.ports.items() if f":{p:04X} " in table}
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=True, frame=int(os.environ.get("ROUND", 16)) * FRAME)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid") and len(listeners(c)) == 2), "no standby"); time.sleep(3)
    (standby,) = listeners(c) - {dish(c)["machines"][0]}
    for n in range(int(os.environ.get("STRAYS", 1))):
        stray = bytearray(Digitiser.packet(None, n)); stray[12] = 9; wire.sendto(stray, ("127.0.0.1", c.ports[standby]))
    time.sleep(2); digitiser = Digitiser(c); went_on = until(lambda: dish(c).get("acked", 0) > 100, 40)
    print(f"of {digitiser.sent} packets, {len(c('read', '--feed', 'dish').stdout) // FRAME} are logged; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
