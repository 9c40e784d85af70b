#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fix of 916 misses. O9: `receive` logs each packet's samples; 365: "nor does a stray packet become the stream by coming first".

As in 916, but three packets of another station come, 6 ms of samples, and nothing follows them. Both receivers leave out the true stream for as long as they run. With STRAY=2 they take it."""
# Bug: 986
import sys
sys.dont_write_bytecode = True
from support.lab import *

def listeners(c):
    table = Path("/proc/net/udp").read_text(); return {m for m, p in c.ports.items() if f":{p:04X} " in table}
with Lab() as c:
    standby = "alone" not in sys.argv
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=standby)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid") and len(listeners(c)) == 1 + standby), "no receivers"); time.sleep(3)
    stray = bytearray(Digitiser.packet(None, 0)); stray[12] = 9
    if os.environ.get("STRAY") != "0":
        for n in range(int(os.environ.get("STRAY", 3))):
            stray[4] = n
            for p in c.ports.values(): socket.socket(type=socket.SOCK_DGRAM).sendto(stray, ("127.0.0.1", p))
    time.sleep(1.5); print("logged before the digitiser began:", dish(c)["acked"]); digitiser = Digitiser(c)
    went_on = until(lambda: dish(c).get("acked", 0) > 2000, 30)
    print(f"{dish(c)['acked']} of {digitiser.sent} rounds are logged; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
