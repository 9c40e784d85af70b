#!/usr/bin/env python3
"""A loss. docs/digitisers.md, of failures in the cluster: "None that is over within --hold seconds costs a sample."

The packets have 64 values each, as one channel of a VDIF thread with many channels may. The cluster is paused for 5 s, and --hold is the
default 10 s. Half of those 5 s are flagged, since the receiver charges every packet as at least 256 bytes, and so holds only 2.5 s."""
# Bug: 263
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, PAUSED, GOES_ON, LAST = 2000, 64, 2000, 12000, 16000
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); began = time.time()
    for index in range(LAST):
        time.sleep(max(0, began + index / PER_SECOND - time.time())); wire.sendto(vdif(index, PER_SECOND, b"\x05" * SIZE), at)
        for name in c.machines if index in (PAUSED, GOES_ON) else (): c.sig(name, signal.SIGSTOP if index == PAUSED else signal.SIGCONT)
    need(until(lambda: feed_status(c, "ant0")["acked"] == LAST * SIZE // 256), "the last packets were not logged")
    lost = ok(c("read", "--feed", "ant0"), "read").count(FLAG) // SIZE
    print(f"a pause of 5 s cost {lost / PER_SECOND:.1f} s of samples; receive last said: {log.read_text().splitlines()[-1]}")
    sys.exit(int(lost > 0))
