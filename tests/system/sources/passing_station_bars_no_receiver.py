#!/usr/bin/env python3
"""A loss of the rest of the night, since bugs 365 and 504 were fixed. docs/sources.md: a source that ends is started again, and "the next flags the time between";
docs/digitisers.md: a packet of another station is `foreign`, and "No packet ends a receiver".

A feed's receiver is killed, and the agent starts another. For the two seconds about that, another station sends to the same port, and then never again. The new
receiver rightly takes neither while both come. But a stream that has lasted a second is never forgotten, so it goes on refusing the only stream that there is, and status
says "several streams come here". With OTHER=0 there is no other station, and it goes on."""
# Bug: 605
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    cluster_with_ports(c, 3); write_graph(c, RECEIVE)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 2000), "the night did not begin"); before = dish(c); began = time.time()
    has_killed = False
    while time.time() < began + 3:
        packet = bytearray(digitiser.packet(digitiser.sent)); packet[12] = 9
        for p in c.ports.values() if os.environ.get("OTHER") != "0" else (): wire.sendto(packet, ("127.0.0.1", p))
        if not has_killed and time.time() > began + .1: os.kill(before["source_pid"], signal.SIGKILL); has_killed = True
        time.sleep(.002)
    sent = digitiser.sent; went_on = until(lambda: time.sleep(.5) or dish(c).get("acked", 0) > sent + 500, 40)
    print(f"{time.time() - began - 3:.0f} s after the other station fell silent: sent {digitiser.sent}, acked {dish(c)['acked']}; {c.status()['problems']}")
    sys.exit(int(not went_on))
