#!/usr/bin/python3
"""A run is submitted 70 s after its start, and `operate` sees its antennas keep up with the clock. Then their logs
stand for 3 s, as in an outage. `scan now` must not begin before it is given."""
# Bug: 1922
import re
import sys
import time

from support.lab import Lab, T, ok, sp, tl, until

RATE = 500
START = int(time.time()) - 70
sampled = 0


def is_not_backdated():
    global sampled
    for _ in range(150):
        count = int((time.time() - START) * RATE) - sampled
        for feed in feeds:
            feed.stdin.write(bytes(range(16)) * 16 * count)
        sampled += count
        time.sleep(0.02)
    time.sleep(3)
    given = time.time() - START
    operator.stdin.write(b"scan now new 210 -80\n")
    early = given - int(re.search(rb"from round (\d+)", operator.stdout.readline())[1]) / RATE
    print(f"the scan begins {early:.1f} s before it was given")
    return early < 0.1


with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(START)),
                              "--centre=200,-80", "--inputs", 2, "--bandwidth", 64000, "--channels", 8,
                              "--integration", 128, "--control")))
    c.run("--rate", "max")
    feeds = [c.start(name, [T, "feed", *c.at, name], stdin=sp.PIPE, bufsize=0) for name in ("ant0", "ant1")]
    operator = c.start("operate", [T, "operate", *c.at], stdin=sp.PIPE, stdout=sp.PIPE, bufsize=0)
    sys.exit(int(not until(is_not_backdated, 60)))  # On a busy host the logs may not keep up at once.
