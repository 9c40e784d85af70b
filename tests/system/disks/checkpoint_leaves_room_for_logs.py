#!/usr/bin/env python3
"""811: a run whose output fits its disks does not stand for good for the sake of a checkpoint.

A run has a state of 8 MiB, and under 1 MiB of logs. Its disks have room for one checkpoint and 1 MiB, or with `second` for two and 1 MiB. The checkpoint is saved,
with a part of the room that is set aside, and no log is ever written again. It needs `unshare`, and mounts small file systems of its own.

CheckpointStore::write (checkpoint/checkpoint_store.cpp) let a checkpoint of any size take all the room, and the logs wait until what is set aside is whole."""
# Bug: 883
# Cases: second
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.small_disks import submit_and_then_retain

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, FREE = 1000, 17 if "second" in sys.argv else 9
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 2048 }").replace("rate = 2000", "rate = 200"))
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        for disk in disks: need(sp.run(["fallocate", "-l", f"{160 - FREE}M", disk / "other"]).returncode == 0, "fallocate")
        c.cluster(3); r = submit_and_then_retain(c, c.graph, "--machines", 3, "--synthetic", 1, "--rounds", N, *["--retain", 300] * ("second" in sys.argv)); need(r.returncode == 0, r.stderr)
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: saved {last} of {N}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
