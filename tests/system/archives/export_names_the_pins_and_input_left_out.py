#!/usr/bin/env python3
"""Whoever exports a whole run may be about to delete it, as for an upgrade. The archive has neither a pin that trimming has passed, nor input
beyond the outputs, and `export` did not say so. It must, and its advice must bring both along."""
# Bug: 525
import re, sys
sys.dont_write_bytecode = True
from support.lab import *

TWO_FEEDS = GRAPH + '[[node]]\nname = "late"\nstage = "input"\n[[link]]\nfrom = "late"\nto = "sum"\n'
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(TWO_FEEDS); data = os.urandom(9000 * F)
    c.run("--retain", 2000, "--rate", "max", "--checkpoint-every", 250)
    need(c("pin", "--from", 500, "--to", 1000, "--name", "burst").returncode == 0, "pin")
    for first in range(0, 8000, 500):  # One antenna is behind when the run is stopped.
        need(c("feed", "dish", "--from", first, input=data[first * F:(first + 1500) * F]).returncode == 0, "feed")
        need(c("feed", "late", "--from", first, input=bytes(500 * F)).returncode == 0, "feed"); time.sleep(.3)
    need(until(lambda: c.saved() >= 8000 and c.status()["inputs"][0]["first"] > 2000), "not trimmed")
    need(c("stop").returncode == 0 and c.procs["run"].wait(30) == 0, "stop")
    need((export := c("export", c.root / "archive")).returncode == 0, "export"); print(said := export.stderr.decode())
    pin, rest = re.search(r"pin burst.*(--from \d+ --to \d+)", said), re.search(r"feed dish from round (\d+)", said)
    if not pin or not rest: sys.exit(1)
    c("export", c.root / "pin", *pin[1].split()); last = c("read", "--feed", "dish", "--from", rest[1]).stdout
    c.at = ["--dir", c.root / "new"]; c("import", c.root / "archive"); c("import", c.root / "pin", "--name", "burst")
    def read(run, *span): return c("read", "--run", run, "--feed", "dish", "--from", *span).stdout
    sys.exit(int(read("burst", 500, "--to", 1000) != data[500 * F:1000 * F] or read("g", 7900) + last != data[7900 * F:]))
