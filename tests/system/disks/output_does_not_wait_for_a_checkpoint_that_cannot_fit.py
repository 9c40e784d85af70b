#!/usr/bin/env python3
"""docs/promises.md: the graph runs while two machines, most of etcd and the input are to be had. A full disk stalls only what needs its room.

A run with `--retain` has a state of 32 MiB, and its disks have 22 MiB free: no checkpoint fits, but all of its output (1.5 MiB) does. It stands for good at its first
checkpoint, with that room unused. Without `--retain` (`no-retain`), or with larger disks (`roomy`), it finishes. It needs `unshare`, and mounts small file systems of its own.

feed_limits (coordinator/runs/feed_limits.cpp) holds an output at each checkpoint until that is on disk, for as long as its members are short_of_disk. Each failed try to write the
checkpoint makes them so again, and nothing can be trimmed to make room."""
# Bug: 811
# Cases: no-retain
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.small_disks import submit_and_then_retain

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, size = 6000, "400m" if "roomy" in sys.argv else "24m"
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 8192 }").replace("rate = 2000", "rate = 200"))
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); r = submit_and_then_retain(c, c.graph, "--machines", 3, "--synthetic", 1, "--rounds", N, *["--retain", 1000] * ("no-retain" not in sys.argv)); need(r.returncode == 0, r.stderr)
        last, since, x = None, time.time(), None
        while time.time() < since + 30 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: saved {last} of {N}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
