#!/usr/bin/env python3
"""Among five or more machines, acknowledged input survives the loss of any two; one that is merely away is not lost; `drain` returns only when nothing depends on the machine.

Three of six machines are off, so a feed is acknowledged on three whole copies. One of those three is drained, which leaves five in service. It deletes its copy at once, though there is nowhere to make
another, and `drain` says that it can be switched off. The other two disks are then lost, and the input with them, though the drained machine is still up. With `undrained` it is kept.

Survey (coordinator/facts/survey.cpp) calls a segment full with as many copies as there are machines that take work, down to two, and that is all that a release and a drain wait for."""
# Bug: 904
# Cases: undrained
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(N * F)
with Lab() as c:
    c.cluster(6); need(c("submit", c.graph, "--machines", 6).returncode == 0, "submit"); need(x := until(c.healthy, 60), "not healthy")
    machines = x["inputs"][0]["machines"]; lost, drained, away = machines[:2], machines[2], machines[3:]; power_off(c, away)
    need(until(lambda: (x := c.status()) and x["inputs"][0]["open"] and len(x["inputs"][0]["machines"]) == 3, 60), "no three copies")
    feed(c, data, 0); need(c("stop").returncode == 0, "stop")
    if not sys.argv[1:]:
        r = c("drain", drained, timeout=20); print("drain:", r.returncode, r.stdout.decode().strip(), said(r))
        until(lambda: not log_files(c.root / drained), 5); print("it has", len(log_files(c.root / drained)), "files of the feed")
    power_off(c, lost)
    for m in lost: shutil.rmtree(c.root / m)
    for m in [*lost, *away]: c.start(m)
    kept = until(lambda: c("read", "--feed", "dish", "--to", N, timeout=5).stdout == data, 150); print("kept" if kept else "lost", (c.status() or {}).get("problems"))
    sys.exit(int(not kept))
