#!/usr/bin/env python3
"""`problems` "is empty only when every saved round of the run ... has its full redundancy" (INTERFACE.md), and a clean status is what a person waits for
before switching off or erasing a disk (docs/alerts.md).

A log's file is deleted under its agent. Status stays clean until the scrub happens to read that file, at 10 MB/s: some 20 s here, and a day for each
0.9 TB on a real disk. On two machines, a feed then has one copy under a clean status."""
# Bug: 126
import sys
sys.dont_write_bytecode = True
from support.lab import *

FRAME, N, PATIENCE = 4096, 70000, 10
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}") + "frame = 4\n")
    c.cluster(2); need(c("submit", c.graph, "--machines", 2, "--rate", "max").returncode == 0, "submit")
    feed(c, os.urandom(N * FRAME), 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    power_off(c, c.machines)  # only so that the scrub is known to be at the beginning
    for m in c.machines: c.start(m)
    need(until(c.healthy), "not clean"); file = log_files(c.root / "m1")[3]; size = file.stat().st_size; file.unlink(); began = time.time()
    is_back = lambda: file.exists() and file.stat().st_size == size
    until(lambda: is_back() or (c.status() or {}).get("problems"), 60); took = time.time() - began
    print(f"{file.name} was deleted, which left {size // (FRAME + 8)} rounds with one copy; status stayed clean for {took:.0f} s")
    sys.exit(int(took > PATIENCE))
