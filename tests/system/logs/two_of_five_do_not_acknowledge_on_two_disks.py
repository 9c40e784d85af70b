#!/usr/bin/env python3
"""Among five or more machines, input is acknowledged only once it would survive the loss of any two.

Three of five are off, and the other two go on as a pair. Both then lose their disks. What they acknowledged is gone, though only two disks were lost.

Code::choose (core/code.hpp) gave a pair whenever only two machines are at hand."""
# Bug: 760
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(N * F)
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(x := until(c.healthy, 60), "not healthy")
    pair, rest = x["inputs"][0]["machines"][:2], x["inputs"][0]["machines"][2:]; power_off(c, rest)
    if c("feed", "dish", input=data, timeout=15).returncode != 0:
        print("nothing is acknowledged on two")
        if not until(lambda: "wait for a third machine" in str((c.status() or {}).get("problems")), 60): sys.exit("status does not say why")
        c.start(rest[0])
        if c("feed", "dish", input=data, timeout=120).returncode != 0: sys.exit("nothing is acknowledged on three")
    power_off(c, pair)
    for m in pair: shutil.rmtree(c.root / m)
    for m in set(c.machines) - c.procs.keys(): c.start(m)
    kept = until(lambda: c("read", "--feed", "dish", timeout=5).stdout == data, 60); print("kept" if kept else "lost", (c.status() or {}).get("problems"))
    sys.exit(int(not kept))
