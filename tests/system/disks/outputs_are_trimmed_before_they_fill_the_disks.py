#!/usr/bin/env python3
"""docs/alerts.md, for full disks: "submit the graph again with `--retain` so that old rounds are deleted". A stalled run goes on when the cause has gone.

747 again, with two outputs, and a graph that has read next to nothing when its feed is held back. One file's worth of room was kept, and the outputs share it. So no log
has a whole file of old rounds, and a trim frees nothing. It needs `unshare`, and mounts small file systems of its own."""
# Bug: 964
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N = 4096, 100000
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}") + '[[output]]\nname = "other"\nfrom = "sum"\n')
    def submit(rate, *options): r = c("submit", c.graph, "--rounds", N, "--rate", rate, *options); need(r.returncode == 0, r.stderr)
    disks = [c.root / f"m{i}" for i in range(3)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(3); submit(20, "--machines", 3)
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        need(until(lambda: (x := c.status()) and "waits for the graph" in str(x["problems"]), 90), "the feed was not held back")
        submit(10000); need(until(lambda: sorted(free())[1] < 1, 90), "the disks did not fill")
        r = c("submit", c.graph, "--rounds", N, "--rate", 10000, "--retain", 1000, timeout=30); print("submit:", r.returncode, said(r))
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {last} of {N}; free MiB {free()}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
