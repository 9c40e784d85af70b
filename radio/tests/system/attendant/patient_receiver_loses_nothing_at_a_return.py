#!/usr/bin/python3
"""A loss. docs/correlator.md: the cluster logs flags for a silent antenna, "and stops when it sends again".
docs/digitisers.md has --patience raised for late packets.

Three antennas send to `receive --patience 5`. One is silent for 11 s, and is flagged, rightly. Then every packet comes
again, in order and on time, and is counted as `taken`. But two more seconds are flags. With --control the patience
is the default."""
# Bug: 1426
import socket
import subprocess as sp
import sys
import time

from support.lab import FLAG, Lab, T, design, feed_status, need, ok, port, until, vdif

RATE, SIZE, DIES, RETURNS, ENDS = 100, 256, 200, 1300, 2100
patience = [] if "--control" in sys.argv else ["--patience", 5]
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 3, "--bandwidth", 12800, "--channels", 8, "--integration", 128, "--flag-silent", 7)
    c.run()
    ports = {f"ant{i}": port() for i in range(3)}
    for name, at in ports.items():
        c.start(name, [T, "receive", *c.at, name, "--station", 1, "--listen", f"127.0.0.1:{at}", *patience],
                stdout=sp.DEVNULL)
    need(until(lambda: all("listening" in (c.root / f"{name}.log").read_text() for name in ports)), "no receivers")
    began = time.time()
    for index in range(ENDS):
        time.sleep(max(0, began + index / RATE - time.time()))
        for name, at in ports.items():
            if name != "ant2" or not DIES <= index < RETURNS:
                wire.sendto(vdif(index, RATE, b"\x05" * SIZE), ("127.0.0.1", at))
    need(until(lambda: feed_status(c, "ant2")["acked"] >= ENDS), "the feed did not go on")
    flagged = ok(c("read", "--feed", "ant2", "--from", RETURNS), "read").count(FLAG) // SIZE
    print(f"{flagged} packets that came after its return are flags;", (c.root / "ant2.log").read_text()[-100:])
    sys.exit(int(flagged > 0))
