#!/usr/bin/env python3
"""A failure may cost time, never more: a machine whose disk fills is left out, and its logs go on elsewhere.

Four machines, no `--retain`. One of the feed's three has 120 MiB free, and all others 2 GiB. Two recordings of 240 MiB are fed one after the other. The first `feed`
stops for good at a quarter, although three disks are nearly empty: "feed dish waits for the graph to read it". With `roomy`, all disks have 2 GiB.
It needs `unshare`, and mounts small file systems of its own.

Since the fix of 585, coordinator/runs/feed_limits.cpp holds every run's feed short of its fullest member's disk. But a member is replaced only once its disk has been
full (FailureDetector::short_of_disk), which the limit prevents."""
# Bug: 660
# Cases: roomy
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N = 4096, 60000
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}") + 'frame = 256\n[[node]]\nname = "other"\nstage = "input"\n[[link]]\nfrom = "other"\nto = "sum"\n')
    disks = [c.root / f"m{i}" for i in range(4)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(4); r = c("submit", c.graph, "--machines", 4, "--rounds", N); need(r.returncode == 0, r.stderr)
        need(x := until(c.healthy, 60), "not healthy"); small = x["inputs"][0]["machines"][-1]
        if "roomy" not in sys.argv: need(sp.run(["mount", "-o", "remount,size=120m", c.root / small]).returncode == 0, "remount")
        time.sleep(2); feeder = c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        last, since = None, time.time()
        while feeder.poll() is None and time.time() < since + 40:
            time.sleep(1); x = c.status() or x
            if x["inputs"][0]["acked"] != last: last, since = x["inputs"][0]["acked"], time.time()
        print(f"feed: exit {feeder.poll()}, acked {last} of {N} on {x['inputs'][0]['machines']}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(feeder.poll() != 0))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
