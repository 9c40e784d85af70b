#!/usr/bin/python3
"""A run is submitted 70 s after its start, and its antennas catch up with the clock. Then their logs stand for 4 s,
as in an outage. `scan now` is refused, or with --now clock does not begin before it is given.
With --control the run is submitted 5 s late."""
# Bug: 1922
import re
import sys
import time

from support.lab import Lab, ok, tl

RATE = 500
START = int(time.time()) - (5 if "--control" in sys.argv else 70)

with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(START)),
                              "--centre=200,-80", "--inputs", 2, "--bandwidth", 64000, "--channels", 8,
                              "--integration", 128, "--control")))
    c.run("--rate", "max")
    samples = bytes(range(16)) * 16 * int((time.time() - START) * RATE)
    for name in "ant0", "ant1":
        ok(c("feed", name, input=samples), "feed")
    time.sleep(4)
    given = time.time() - START
    done = c("operate", input=b"scan now new 210 -80\n")
    if done.returncode == 2 and not done.stdout and b"--now clock" in done.stderr:
        done = c("operate", "--now", "clock", input=b"scan now new 210 -80\n")
    answer = ok(done, "operate").decode()
    early = given - int(re.search(r"from round (\d+)", answer)[1]) / RATE
    print(f"{answer.strip()}: {early:.1f} s before it was given")
    sys.exit(int(early > 0.1))
