#!/usr/bin/env python3
"""`submit --retain N` deletes all but the latest N rounds, also of a feed that was sent in advance.

Its head restarts after `feed` has ended. With `all`, every agent does, and then one window of 32 MiB may stay."""
# Bug: 1268
# Cases: all
import sys

from support.lab import Lab, need, power_off, until

FRAME, ROUNDS, WINDOW = 65536, 1000, 512
GRAPH = f"""name = "g"
rate = 250
node = [{{ name = "dish", stage = "input" }}, {{ name = "gate", stage = "input" }},
        {{ name = "sum", stage = "mix", params = {{ seed = 1 }} }}]
link = [{{ from = "dish", to = "sum", frame = {FRAME} }}, {{ from = "gate", to = "sum", frame = 64 }}]
output = [{{ name = "out", from = "sum", frame = 64 }}]
"""

with Lab() as c:
    c.graph.write_text(GRAPH)
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--retain", 100).returncode == 0, "submit")
    need(c("feed", "dish", input=bytes(FRAME * ROUNDS)).returncode == 0, "feed")
    restarted = c.machines if "all" in sys.argv else until(c.status)["inputs"][0]["machines"][:1]
    power_off(c, restarted)
    for machine in restarted:
        c.start(machine)
    need(c("feed", "gate", input=bytes(64 * ROUNDS)).returncode == 0, "the second feed")
    need(until(lambda: c.saved() >= ROUNDS, 60), "the output")
    is_trimmed = until(lambda: (x := c.status()) and x["inputs"][0]["first"] >= (ROUNDS - WINDOW) // 2, 30)
    print("the feed:", until(c.status)["inputs"][0])
    sys.exit(int(not is_trimmed))
