#!/usr/bin/env python3
"""docs/alerts.md, for full disks: "submit the graph again with `--retain` so that old rounds are deleted". A stalled run goes on when the cause has gone.

585 again, but the output's frames are as large as the feed's. The run begins without `--retain`, its feed gets far ahead, and its output fills the room that was kept.
The operator does as the alert says. One trim frees a little, the graph races to catch up and fills that, and the run never moves again, with `--retain 1000` and tens of
thousands of old rounds on its disks. With `from-the-start` it has `--retain` all along, and finishes. It needs `unshare`, and mounts small file systems of its own.

The checkpoint stays where it was before the race, and nothing is trimmed beyond it. Only feeds are held to a limit (coordinator/runs/feed_limits.cpp), so the output takes the
room that the next checkpoint needs."""
# Bug: 747
# Cases: from-the-start
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, case = 4096, 200000, sys.argv[1:]
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 6000"))
    disks = [c.root / f"m{i}" for i in range(3)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    def settle(seconds):
        last, since, x = None, time.time(), None
        while time.time() < since + seconds and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {last} of {N}; free MiB {free()}; problems: {x['problems']}"); return x
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--rounds", N, *["--retain", 1000] * bool(case)); need(r.returncode == 0, r.stderr)
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        if not case:
            need(until(lambda: max(free()) < 1, 90), "the disks did not fill"); settle(10)
            r = c("submit", c.graph, "--rounds", N, "--retain", 1000, timeout=30); print("submit:", r.returncode, said(r))
        x = settle(40)
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
