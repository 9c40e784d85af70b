#!/usr/bin/env python3
"""docs/digitisers.md: a packet "of another thread, polarisation, station or host" is left out.

Two stations reach one port, and the receiver follows the first. It is killed and started again. The new one took whichever station's
packet came first, and logged that station's samples as the other's."""
# Bug: 365
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    at, log, sent = ("127.0.0.1", port()), c.root / "receive.log", 0
    def receive(stations, *options):
        global sent
        c.kill("receive"); log.write_text(""); c.start("receive", [T, "receive", *c.at, "ant0", "--listen", "%s:%d" % at, *options], stdout=sp.DEVNULL)
        need(until(lambda: f":{at[1]:04X} " in Path("/proc/net/udp").read_text()), "receive did not start"); sent += 100
        for sent in range(sent, sent + 3 * PER_SECOND):
            time.sleep(1 / PER_SECOND)
            for station in stations: wire.sendto(vdif(sent, PER_SECOND, bytes([station]) * SIZE, station=station), at)
    def logged(): return until(lambda: feed_status(c, "ant0")["acked"] > sent)
    receive([1], "--station", 1); need(logged(), "the first packets were not logged")
    receive([2, 1]); time.sleep(2); others = ok(c("read", "--feed", "ant0"), "read").count(2) // SIZE
    print(f"the feed has {others} packets of station 2; receive said:\n{log.read_text()}")
    if others or "--station" not in log.read_text(): sys.exit(1)
    receive([2, 1], "--station", 1)
    sys.exit(int(not logged() or ok(c("read", "--feed", "ant0"), "read").count(2) > 0))
