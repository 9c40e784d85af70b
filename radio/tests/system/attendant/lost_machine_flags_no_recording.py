#!/usr/bin/env python3
"""A loss. docs/correlator.md (C8): --flag-silent flags only a silent antenna; "A slow disk, a lost machine or a cut-off cluster flags nothing."
docs/sources.md: a command with no {from} begins at round 0, and "What the log has already is skipped, so `cat recording` is safe".

Three antennas' sources print whole recordings, from a store that gives four times the graph's rate. After 24 s the machine of one head is
killed. The source is started at the new head and prints all the while, but the agent needs 6 s to skip what the log has. The attendant sees only
that nothing reaches the log, and logs flags over rounds that the recording has. The source is then refused, since the log has moved, and
starts from round 0 again, so it never gets back: the rest of that antenna's night is flags. With KILL=0 nothing is flagged."""
# Bug: 500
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
           "--source", f"{sys.executable} {c.root}/recording.py")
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
