#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fix of 501 misses. docs/correlator.md: with --flag-silent the cluster logs flags for a silent antenna "and stops
when it sends again"; C8: it flags only a silent antenna. docs/sources.md gives `my-digitiser | tidelock feed --from {from}` as a source.

Three antennas have that source, and their frames come at the graph's rate. One cannot be started for a few seconds, and is flagged, rightly. Then it works again, and takes
0.6 s to start. By then the flags are 0.6 s past {from}, and they go on at the same rate as it does. `feed` passes over every frame, says nothing, and never tells the attendant
that it is there, as a source that prints does. Status is clean. With SPEED=2 it overtakes the flags, and is back."""
# Bug: 606
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE = 500, 256
DIGITISER = f"""
import os, sys, time
time.sleep(.6); began = time.time(); rate = {RATE} * ({os.environ.get("SPEED", 1)} if sys.argv[1] == "2" else 1)
for n in range(0, 10**6, 10): time.sleep(max(0, began + n / rate - time.time())); os.write(1, b"\\x05" * 10 * {SIZE})
"""
with Lab() as c:
    script, broken = c.root / "digitiser.py", c.root / "broken"; script.write_text(DIGITISER)
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", f"test ! -e {broken}{{input}} && {sys.executable} {script} {{input}} | tidelock feed --from {{from}}")
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: c.saved() > 2 * RATE and feed_status(c, "ant2").get("source_pid"), 60), "the night did not begin")
    Path(f"{broken}2").touch(); os.kill(feed_status(c, "ant2")["source_pid"], signal.SIGKILL)
    need(until(lambda: feed_status(c, "ant2").get("flagged"), 60), "the antenna was not flagged"); Path(f"{broken}2").unlink()
    mended = feed_status(c, "ant2")["acked"] + 4 * RATE; began = time.time()
    def is_back(): time.sleep(.5); return b"\x05" in c("read", "--feed", "ant2", "--from", max(mended, feed_status(c, "ant2")["acked"] - RATE)).stdout
    back = until(is_back, 45); status = c.status()
    print(f"{time.time() - began:.0f} s after the source was mended, the antenna is back: {bool(back)};",
          {feed["name"]: (feed["acked"], feed["flagged"]) for feed in status["inputs"]}, status["problems"])
    sys.exit(int(not back))
