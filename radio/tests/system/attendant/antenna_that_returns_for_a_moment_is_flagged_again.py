#!/usr/bin/python3
"""Three antennas send to `receive`, eight packets to a round. One dies and is flagged. It returns for six packets, and
then stays silent. The flags must go on. With --control they reach the end of a round."""
# Bug: 1547
import socket
import subprocess as sp
import sys
import time

from support.lab import Lab, T, design, feed_status, need, ok, port, until, vdif

RATE, SIZE, IN_A_ROUND = 800, 32, 8
DIES, RETURNS, ENDS = 2 * RATE, 10 * RATE, 35 * RATE
moment = range(RETURNS + 1, RETURNS + (8 if "--control" in sys.argv else 7))
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 3, "--bandwidth", 12800, "--channels", 8, "--integration", 128, "--flag-silent", 3)
    c.run()
    ports = {f"ant{i}": port() for i in range(3)}
    for name, at in ports.items():
        c.start(name, [T, "receive", *c.at, name, "--station", 1, "--listen", f"127.0.0.1:{at}"], stdout=sp.DEVNULL)
    need(until(lambda: all("listening" in (c.root / f"{name}.log").read_text() for name in ports)), "no receivers")
    began = time.time()
    for index in range(ENDS):
        time.sleep(max(0, began + index / RATE - time.time()))
        for name, at in ports.items():
            if name != "ant2" or index < DIES or index in moment:
                wire.sendto(vdif(index, RATE, b"\x05" * SIZE), ("127.0.0.1", at))
    need(until(lambda: feed_status(c, "ant0")["acked"] >= ENDS // IN_A_ROUND), "the others are not fed")
    acked = feed_status(c, "ant2")["acked"]
    print(f"its feed has {acked} rounds of {ENDS // IN_A_ROUND}\n{ok(c('status')).decode()}")
    sys.exit(int(acked <= RETURNS // IN_A_ROUND + 1))
