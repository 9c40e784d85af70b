#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fix of 880 misses. O9: `receive` logs each packet's samples; 365: "nor does a stray packet become the stream by coming first".

Before the digitiser begins, one packet of another station reaches the feed's group, and so both of its receivers. Both take it, and leave out the true stream for as long as
they run: nothing more is logged. With `alone` there is no standby. With STRAY=0 there is no such packet."""
# Bug: 916
# Cases: alone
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
        for p in c.ports.values(): socket.socket(type=socket.SOCK_DGRAM).sendto(stray, ("127.0.0.1", p))
    time.sleep(1.5); print("logged before the digitiser began:", dish(c)["acked"]); digitiser = Digitiser(c)
    went_on = until(lambda: dish(c).get("acked", 0) > 2000, 30)
    print(f"{dish(c)['acked']} of {digitiser.sent} rounds are logged; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
