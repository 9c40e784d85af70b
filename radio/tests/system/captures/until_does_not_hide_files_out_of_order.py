#!/usr/bin/python3
"""Three files are joined with the last two swapped. `--until` is the end of the latest, as the documents advise.
Exit code 0 must mean that the feed has them all. With --control there is no `--until`."""
# Bug: 1471
# Cases: vdif
import sys

from radio_support.packets import pcap
from support.lab import F, FLAG, START, Lab, ok, vdif

RATE = 500
options = ["--start", START, "--sample-rate", RATE * F // 2]
if "--control" not in sys.argv:
    options += ["--until", 1000]
frames = [vdif(n, RATE, b"\x05" * F) for n in (*range(400), *range(500, 1000), *range(400, 500))]

with Lab() as c:
    c.run()
    if "vdif" in sys.argv:
        done = c("feed", "dish", "--vdif", *options, input=b"".join(frames))
    else:
        done = c("receive", "dish", "--pcap", "-", "--station", 1, *options, input=pcap((7148, f) for f in frames))
    flagged = ok(c("read", "--feed", "dish")).count(FLAG) // F
    print(f"exit {done.returncode}; {flagged} of {len(frames)} rounds are flags\n{done.stderr.decode()}")
    sys.exit(int(done.returncode == 0 and flagged > 0))
