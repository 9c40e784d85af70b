#!/usr/bin/python3
"""docs/correlator.md: `missing` logs flags "in step with the slowest other antenna".

Three antennas each lack their first round, which is flagged. One is given as `missing`, and the others are fed from
files, one after the other. When it is back, its samples from where the slowest stands must still be taken.
With --control no first round is flagged."""
# Bug: 2220
import subprocess
import sys
import time

from support.lab import Lab, T, design, feed_status, need, ok, until

FRAME, SLOWEST, FURTHEST = b"\x05" * 256, 500, 10000


def feed(antenna, first, end):
    return c("feed", antenna, "--from", first, input=FRAME * (end - first))


with Lab() as c:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128)
    c.run()
    first = int("--control" not in sys.argv)
    if first:
        ok(c("operate", input="".join(f"missing ant{n}\nback ant{n} from=1\n" for n in range(3)).encode()))
    ok(feed("ant0", first, FURTHEST))
    ok(feed("ant1", first, SLOWEST))
    need(until(lambda: [feed_status(c, f"ant{n}")["acked"] for n in (0, 1)] == [FURTHEST, SLOWEST]), "no input")
    operator = c.start("operate", [T, "operate", *c.at], stdin=subprocess.PIPE, bufsize=0)
    operator.stdin.write(b"missing ant2\n")
    need(until(lambda: feed_status(c, "ant2")["acked"] >= SLOWEST), "it gets no flags")
    time.sleep(1)
    operator.communicate(b"back ant2\n", timeout=60)
    print((c.root / "operate.log").read_text())
    returned = feed("ant2", SLOWEST, FURTHEST)
    print(f"the slowest antenna is at round {SLOWEST}; `feed` exits {returned.returncode} {returned.stderr.decode()}")
    sys.exit(int(returned.returncode != 0))
