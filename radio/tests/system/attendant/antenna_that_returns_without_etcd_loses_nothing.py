#!/usr/bin/python3
"""A loss. docs/correlator.md: only an antenna that has been silent for --flag-silent, by default 15 s, is flagged.
The flags stop when it sends again.

Three antennas' receivers have standbys. While etcd is paused, one antenna is silent for 14 s.
Every later packet reaches both of its receivers, but the first of them are flags. With --control etcd is not paused."""
# Bug: 1428
import re
import signal
import socket
import sys
import time

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, MACHINES = 100, 256, 3
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 3, "--bandwidth", 12800, "--channels", 8, "--integration", 128,
           "--source", 'exec tidelock receive --listen 127.0.0.1:"$PORTS"{input} --station 1')
    c.graph.write_text(re.sub(r"(?m)^source = .*$", r"\g<0>\nstandby = true", c.graph.read_text()))
    c.cluster(0)
    for machine in range(MACHINES):  # Each hears every packet, as from a multicast group.
        c.agent(f"m{machine}", pre=["env", f"PORTS={1400 + machine}"])
    ok(c("submit", c.graph, "--machines", MACHINES), "submit")
    dies, returns, ends, began = 8 * RATE, 22 * RATE, 33 * RATE, time.time()
    faults = {dies - 3 * RATE: signal.SIGSTOP, returns + 7 * RATE: signal.SIGCONT}
    for index in range(ends):
        time.sleep(max(0, began + index / RATE - time.time()))
        if index in faults and "--control" not in sys.argv:
            c.sig("etcd", faults[index])
        for antenna in range(2 if dies <= index < returns else 3):
            for machine in range(MACHINES):
                wire.sendto(vdif(index, RATE, b"\x05" * SIZE), ("127.0.0.1", 14000 + 10 * machine + antenna))
    need(until(lambda: feed_status(c, "ant2")["acked"] >= ends), "the feed did not go on")
    flagged = ok(c("read", "--feed", "ant2", "--from", returns), "read").count(FLAG) // SIZE
    print(f"{flagged} packets that came after its return are flags;",
          *re.findall("ant2 has been silent.*", "".join(log.read_text() for log in c.root.glob("m*.log"))))
    sys.exit(int(flagged > 0))
