#!/usr/bin/env python3
"""Samples at the wrong time, and true ones lost. docs/digitisers.md: a packet that "is further ahead than the digitiser can be" is `early`,
and is left out. SECURITY.md: "Rubbish and stray times do no harm."

A digitiser sends without a break, but for 3 s its stamps are 2 s too high. By the receiver's own clock it cannot have got there. Yet that
only delays those packets by 2 s: all are then logged, 2 s late and at full weight, and none is counted as early. When the stamps are right
again, 2 s of true packets are dropped as stale. All that `receive` says is that packets are missing, though none was. Any step up to --hold
is believed so, and a larger one that lasts is believed after 100 times its length."""
# Bug: 260
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, FIRST, END, STEP, LAST = 500, 256, 1000, 2500, 1000, 4500
payload = lambda index: bytes([index % 100, index // 100]) * (SIZE // 2)
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "ant0", "--station", 1, "--listen", "%s:%d" % at], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); began = time.time()
    for index in range(LAST):
        time.sleep(max(0, began + index / PER_SECOND - time.time()))
        wire.sendto(vdif(index + STEP * (FIRST <= index < END), PER_SECOND, payload(index)), at)
    need(until(lambda: feed_status(c, "ant0")["acked"] >= LAST), "the last packets were not logged"); time.sleep(1.2)
    feed = ok(c("read", "--feed", "ant0"), "read"); rounds = [feed[r * SIZE:(r + 1) * SIZE] for r in range(LAST)]
    misplaced = sum(frame not in (payload(r), FLAG * SIZE) for r, frame in enumerate(rounds))
    lost = sum(rounds[r] != payload(r) for r in range(END, LAST))
    print(f"{misplaced} packets are logged at the wrong time, and {lost} with true stamps are lost; receive said:\n{log.read_text()}")
    sys.exit(int(misplaced > 0 and not re.search("early|ahead", log.read_text())))
