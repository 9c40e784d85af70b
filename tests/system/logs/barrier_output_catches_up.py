#!/usr/bin/env python3
"""docs/promises.md: pacing changes nothing but time; what can be computed again is not waited for; a plain `read` fails only "while an output is being computed again".

Five machines, and barrier pacing. The feed has sent all that it has, and all output is saved. Two of the output's disks are replaced. All that was saved is there again within a second,
but the output is "catching up" until more input comes, so status is never clean and `read` exits 1. With `elastic` it ends at once.

ceilings_from_input (coordinator/logs/catch_up.cpp) puts the ceiling where the graph would rest if nodes could run ahead by their delays. Under a barrier they cannot."""
# Bug: 711
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, pacing = 1000, (sys.argv[1:] or ["barrier"])[0]
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5, "--pacing", pacing).returncode == 0, "submit"); need(until(c.healthy, 60), "not healthy")
    feed(c, os.urandom(N * F), 0); need(until(lambda: c.saved() >= N, 60), "not saved"); time.sleep(2); need(x := until(c.healthy, 60), "not healthy")
    before, lost = c("read", "out").stdout, x["outputs"][0]["machines"][:2]; power_off(c, lost)
    for m in lost: shutil.rmtree(c.root / m); c.start(m)
    time.sleep(5); clean = until(c.healthy, 40); r = c("read", "out", timeout=30)
    print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {len(before) // F} rounds", said(r), (c.status() or {}).get("problems"))
    sys.exit(int(not clean or r.returncode != 0 or not r.stdout.startswith(before)))
