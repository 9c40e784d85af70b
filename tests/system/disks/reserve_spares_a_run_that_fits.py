#!/usr/bin/env python3
"""811: a run whose output fits its disks does not stand for good for the sake of a checkpoint. A full disk stalls only what needs its room.

A run has a state of 8 MiB, and 2 MiB of logs in all. Other files leave its disks 24 MiB. Its first checkpoint is saved, and then the run stands for good within a
second: the agents hold the other 15 MiB themselves, and refuse every write to a log. With `no-retain` the room that they hold could not even serve a trim. With `roomy` it finishes.
It needs `unshare`, and mounts small file systems of its own.

Reserve::leave_to (linux/disk/reserve.cpp) refused the logs until two more checkpoints were set aside, whether or not a checkpoint could free anything."""
# Bug: 905
# Cases: no-retain
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, FREE = 3000, 120 if "roomy" in sys.argv else 24
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 2048 }").replace("rate = 2000", "rate = 200"))
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        for disk in disks: need(sp.run(["fallocate", "-l", f"{160 - FREE}M", disk / "other"]).returncode == 0, "fallocate")
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rounds", N, *["--retain", 1000] * ("no-retain" not in sys.argv)); need(r.returncode == 0, r.stderr)
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: saved {last} of {N}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
