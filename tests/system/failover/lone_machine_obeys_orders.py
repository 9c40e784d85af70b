#!/usr/bin/env python3
"""docs/runs.md: `stop` ends a run. It takes effect with one machine, though it returns only once a second disk has it.

One of two machines is killed. Some seconds later `stop` is given, and has no effect: a coordinator that is alone lets its pulse stop, and since 522 a client waits for one."""
# Bug: 441
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(2); need(c("submit", c.graph).returncode == 0 and c("feed", "dish", input=os.urandom(100 * F)).returncode == 0, "submit and feed")
    c.kill("m1"); time.sleep(6)
    stop = c("stop", timeout=25); print("stop:", stop.returncode, stop.stderr.decode())
    sys.exit(int(not until(lambda: (x := c.status()) and x["state"] != "running", 10)))
