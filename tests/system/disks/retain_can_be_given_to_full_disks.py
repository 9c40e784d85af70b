#!/usr/bin/env python3
"""docs/alerts.md, for full disks: "submit the graph again with `--retain` so that old rounds are deleted". Every command ends.

As in 197, but the run begins without `--retain`, so its feed has no limit and fills the disks with rounds that the graph has yet to read. The operator does as the
alert says. `submit` hangs, nothing is trimmed, and the run never moves again. With `from-the-start` the run has `--retain` all along, and finishes.
It needs `unshare`, and mounts small file systems of its own.

coordinator/runs/feed_limits.cpp keeps room for outputs and checkpoints only in a run that already has `--retain`."""
# Bug: 585
# Cases: from-the-start
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, case = 4096, 150000, sys.argv[1:]
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 4000") + "frame = 256\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--rounds", N, *["--retain", 1000] * bool(case)); need(r.returncode == 0, r.stderr)
        need(until(c.healthy, 60), "not healthy")
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        until(lambda: max(free()) < 1, 15); need(x := until(c.status), "status")
        r = c("submit", c.graph, "--rounds", N, "--retain", 1000, timeout=30); print("submit:", r.returncode, said(r))
        last, since, end = None, time.time(), time.time() + 110
        while time.time() < min(since + 40, end):
            time.sleep(1); x = c.status() or x
            if x["state"] == "done": break
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {x['outputs'][0]['saved']} of {N}, unchanged for {time.time() - since:.0f} s;",
              f"free MiB {free()}; problems: {x['problems']}")
        sys.exit(int(time.time() - since >= 40))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
