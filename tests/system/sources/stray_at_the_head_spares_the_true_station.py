#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fixes of 736 and 833 cause. docs/sources.md: the standby takes over when the head hears nothing.

Before the digitiser begins, one packet of another station reaches the head's machine only. Its receiver logs it and tells the standby, which then leaves out the
true stream too, as does every receiver that follows. Earlier the head moved to the standby, and one round was spoilt. With STRAY=0 there is no such packet."""
# Bug: 880
import sys
sys.dont_write_bytecode = True
from support.lab import *

def listeners(c):
    table = Path("/proc/net/udp").read_text(); return {m for m, p in c.ports.items() if f":{p:04X} " in table}
with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid") and len(listeners(c)) == 2), "no standby"); time.sleep(3)
    stray = bytearray(Digitiser.packet(None, 0)); stray[12] = 9
    if os.environ.get("STRAY") != "0": socket.socket(type=socket.SOCK_DGRAM).sendto(stray, ("127.0.0.1", c.ports[dish(c)["machines"][0]]))
    time.sleep(1.5); print("logged before the digitiser began:", dish(c)["acked"]); digitiser = Digitiser(c)
    went_on = until(lambda: dish(c).get("acked", 0) > 2000, 20)
    if not went_on: os.kill(dish(c)["source_pid"], signal.SIGKILL); print("the head's receiver is killed"); until(lambda: dish(c).get("acked", 0) > 2000, 12)
    print(f"{dish(c)['acked']} of {digitiser.sent} rounds are logged, {len(flagged_rounds(c, 1))} of them flags; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
