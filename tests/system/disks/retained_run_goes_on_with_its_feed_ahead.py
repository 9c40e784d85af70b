#!/usr/bin/env python3
"""With `--retain` old rounds are deleted, and docs/alerts.md gives that as the remedy for full disks. "Unacknowledged input may be refused."

A recording of 600 MB is given to `feed`, on three disks of 400 MB, with `--retain 1000`, which is 4 MB. The feed is quicker than the graph's
schedule, so it fills the disks with rounds that the graph has yet to read. Now no output and no checkpoint can be saved, so the graph cannot
read them, so they cannot be trimmed. That is for good: only new machines or `delete` end it. Live antennas do the same while one quiet
feed stops the graph. It needs `unshare`, and mounts small file systems of its own."""
# Bug: 197
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N = 4096, 150000
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 4000") + "frame = 256\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--retain", 1000, "--rounds", N).returncode == 0, "submit")
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        last, since, end = None, time.time(), time.time() + 110
        while time.time() < min(since + 60, end):
            time.sleep(1); x = c.status() or x
            if x["state"] == "done": break
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {x['outputs'][0]['saved']} of {N}, unchanged for {time.time() - since:.0f} s;",
              f"free KiB {[shutil.disk_usage(d).free >> 10 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(time.time() - since >= 60))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
