#!/usr/bin/env python3
"""A loss, which the fix of 500 misses. docs/correlator.md (C8): "A slow disk, a lost machine or a cut-off cluster flags nothing."

As in 500, but each source is `recording | tidelock feed`, which is as safe to start again, since the head compares what it has already. After 24 s the machine of one head is
killed. The new `feed` sends from round 0 all the while, at four times the graph's rate, but only a source that prints is reported as catching up. So the attendant logs flags
over rounds that the recording has, and `feed` passes over them without a word. With KILL=0 nothing is flagged."""
# Bug: 607
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, BEFORE = 500, 256, 24
RECORDING = f"""
import os, time
began = time.time()
for n in range(0, 10**6, 50): time.sleep(max(0, began + n / {4 * RATE} - time.time())); os.write(1, b"\\x05" * 50 * {SIZE})
"""
with Lab() as c:
    (c.root / "recording.py").write_text(RECORDING)
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", f"{sys.executable} {c.root}/recording.py | tidelock feed")
    c.cluster(5); ok(c("submit", c.graph, "--machines", 5), "submit")
    need(until(lambda: time.sleep(.5) or c.saved() > BEFORE * RATE, 90), "the night did not begin")
    feeds = {f"ant{i}": feed_status(c, f"ant{i}") for i in range(3)}
    need(not any(feed["flagged"] for feed in feeds.values()), "flags before the fault")
    heads = [feed["machines"][0] for feed in feeds.values()]; victim = min(heads, key=heads.count)
    if os.environ.get("KILL") != "0": c.kill(victim)
    need(until(lambda: time.sleep(.5) or c.saved() > (BEFORE + 30) * RATE, 120), "the run did not go on")
    flagged = 0
    for name, feed in feeds.items():
        log = ok(c("read", "--feed", name), "read"); flagged += log.count(FLAG)
        print(f"{name}: head was {feed['machines'][0]}; {log.count(FLAG) // SIZE} of {len(log) // SIZE} rounds are flags; the last is flags: {log[-1:] == FLAG}")
    print("killed", victim, c.status()["problems"])
    sys.exit(int(flagged > 0))
