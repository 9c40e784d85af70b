#!/usr/bin/env python3
"""docs/sources.md: with a warm standby "no sample is lost". Nothing that a standby prints is kept, yet status named it as warm."""
# Bug: 364
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); write_graph(c, "cat /dev/urandom # {from}", standby=True, rate=500)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("acked", 0) > 1000), "no frames")
    named = until(lambda: dish(c).get("standby"), 8); print("the warm standby:", named)
    sys.exit(int(bool(named)))
