#!/usr/bin/env python3
"""A broken promise, and a silent loss. docs/digitisers.md: "Each second in which a count of trouble has risen, a line on standard error
gives them all", and `stale` is in that table.

A digitiser restarts, and its time stamps step back by an hour. `receive` drops every packet from then on and says nothing, so the agent's
log and `status` have nothing to show for a receiver that the cluster started, and with --flag-silent the antenna is called silent. A
MeerKAT stream does the same by itself 2^47 samples after round 0, which is 22.8 hours, though the delay model lasts 7 days."""
# Bug: 253
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); began = time.time()
    def send(first, end, step):
        for index in range(first, end):
            time.sleep(max(0, began + index / PER_SECOND - time.time())); wire.sendto(vdif(index + step, PER_SECOND, b"\x05" * SIZE), at)
    send(0, 1000, 0); need(until(lambda: feed_status(c, "ant0")["acked"] == 1000), "the first packets were not logged")
    said = len(log.read_text()); send(1000, 5000, -3600 * PER_SECOND); time.sleep(1.5)
    words, logged = log.read_text()[said:], feed_status(c, "ant0")["acked"] - 1000
    print(f"4000 packets came in 8 s with earlier stamps; {logged} were logged, and receive said {words!r}")
    sys.exit(int(not words))
