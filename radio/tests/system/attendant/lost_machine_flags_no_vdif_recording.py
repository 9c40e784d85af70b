#!/usr/bin/env python3
"""A loss, which the fixes of 500 and 607 miss. docs/correlator.md (C8): "A slow disk, a lost machine or a cut-off cluster flags nothing", and a source that is
going through rounds which the log has, after a restart, is not silent.

Each source is `recording | tidelock feed --vdif --from {from}`, and the recording is read at four times the graph's rate. After 24 s the machine of one head is killed.
The new `feed` passes over the samples before {from}, as it should, but tells nobody. So the attendant logs flags over rounds that the recording has.
With KILL=0 nothing is flagged.

Cause: feed.cpp reports only what has come out of the decoder (`reached`), which drops what is before --from."""
# Bug: 730
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, BEFORE = 500, 256, 24
if "play" in sys.argv:
    def record(n): return vdif(n, RATE, b"\x05" * SIZE)
    began = time.time()
    for n in range(0, 10**6, 50): time.sleep(max(0, began + n / (4 * RATE) - time.time())); sys.stdout.buffer.write(b"".join(map(record, range(n, n + 50)))); sys.stdout.flush()

with Lab() as c:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3, "--source", f"{sys.executable} {__file__} play | tidelock feed --vdif --from {{from}}")
    c.cluster(5); ok(c("submit", c.graph, "--machines", 5), "submit")
    need(until(lambda: time.sleep(.5) or c.saved() > BEFORE * RATE, 90), "the night did not begin")
    feeds = {f"ant{i}": feed_status(c, f"ant{i}") for i in range(3)}
    need(not any(feed["flagged"] for feed in feeds.values()), "flags before the fault")
    heads = [feed["machines"][0] for feed in feeds.values()]; victim = min(heads, key=heads.count)
    if os.environ.get("KILL") != "0": c.kill(victim)
    need(until(lambda: time.sleep(.5) or c.saved() > (BEFORE + 20) * RATE, 120), "the run did not go on")
    flagged = 0
    for name, feed in feeds.items():
        log = ok(c("read", "--feed", name), "read"); flagged += log.count(FLAG)
        print(f"{name}: head was {feed['machines'][0]}; {log.count(FLAG) // SIZE} of {len(log) // SIZE} rounds are flags; the last is flags: {log[-1:] == FLAG}")
    print("killed", victim, c.status()["problems"])
    sys.exit(int(flagged > 0))
