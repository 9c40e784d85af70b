#!/usr/bin/python3
"""A loss, which the fixes of 730 and 921 miss. docs/correlator.md: --flag-silent flags only a silent antenna, and
"a lost machine flags nothing".

Each source is `recording | tidelock feed --vdif --from {from}`, read at four times the graph's rate. One station began
to record 32 s before the graph's start. While its source passes over that, the attendant flags rounds that it has.
In the case `lost` all began so early, and the machine of one head is killed. With --control none begins early."""
# Bug: 1420
# Cases: lost
import os
import sys
import time

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, EARLY_S, ROUNDS = 500, 256, 32, 10000
is_lost = "lost" in sys.argv

if "play" in sys.argv:
    first, began = -EARLY_S * RATE * (sys.argv[2] in sys.argv[3]), time.time()
    for n in range(first, 10**6, 50):
        time.sleep(max(0, began + (n - first) / (4 * RATE) - time.time()))
        sys.stdout.buffer.write(b"".join(vdif(m, RATE, b"\x05" * SIZE) for m in range(n, n + 50)))
        sys.stdout.flush()
    sys.exit()

with Lab() as c:
    early = "none" if "--control" in sys.argv else "012" if is_lost else "2"
    play = f"{sys.executable} {os.path.abspath(__file__)} play {{input}} {early}"
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", play + " | tidelock feed --vdif --from {from}")
    c.cluster(4)
    ok(c("submit", c.graph, "--machines", 4, "--rounds", ROUNDS * (1 + is_lost)), "submit")
    names = [f"ant{i}" for i in range(3)]
    if is_lost:
        need(until(lambda: c.saved() > RATE, 60), "the night did not begin")
        feeds = [feed_status(c, name) for name in names]
        need(not any(feed["flagged"] for feed in feeds), "flags before the fault")
        heads = [feed["machines"][0] for feed in feeds]
        c.kill(min(heads, key=heads.count))
    need(until(lambda: time.sleep(.5) or all(feed_status(c, name)["acked"] >= ROUNDS for name in names), 90),
         "the feeds did not go on")
    flagged = {name: ok(c("read", "--feed", name), "read").count(FLAG) // SIZE for name in names}
    print("rounds that are flags, though the recordings have them:", flagged)
    sys.exit(int(any(flagged.values())))
