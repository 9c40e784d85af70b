#!/usr/bin/env python3
"""docs/promises.md: the graph runs while two machines are up, and "the input since the last checkpoint has a sound copy, or enough shards, on machines that are up".

A run begins on three machines, and three more join. The first three then lose their power at once. The feed goes on, and its latest input is to be had,
but every copy of the checkpoint, and of the input from before the others joined, is off. The graph stands until they are back."""
# Bug: 313
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed = lambda first: c("feed", "dish", "--from", first, input=os.urandom(2000 * F), timeout=20).returncode == 0
    need(feed(0) and until(lambda: c.saved() >= 2000), "not saved"); time.sleep(3)
    for m in ("m3", "m4", "m5"): c.agent(m)
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 6, 60), "the feed was not spread")
    for m in c.machines: c.sig(m, signal.SIGSTOP)
    for m in c.machines: c.kill(m)
    need(feed(2000), "the feed did not go on"); moved = until(lambda: c.saved() >= 4000, 20)
    print("the graph went on" if moved else f"the graph stands at {c.saved()}"); sys.exit(int(not moved))
