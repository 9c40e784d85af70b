#!/usr/bin/env python3
"""883, with several small states in the place of a large one. 811: a run whose output fits its disks does not stand for good for the sake of a checkpoint.

A run has three nodes with 1.9 MiB of state each, and under 1 MiB of logs. Its disks have 7 MiB free. The snapshots are saved, with a part of the room that is set aside, and
no log is ever written again. With the argument `larger` each state is 2.1 MiB, and the same run finishes on the same disks. It needs `unshare`, and mounts small file systems of its own.

Cause: CheckpointStore::write (checkpoint/checkpoint_store.cpp) let any file of up to 2 MiB take the last room and borrow what is set aside, however many there are, and
whether or not the run can trim anything. The logs wait until that room is whole again."""
# Bug: 910
# Cases: larger
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, FREE, PAGES = 1000, 7, 540 if "larger" in sys.argv else 480
with Lab() as c:
    c.graph.write_text(GRAPH.replace("rate = 2000", "rate = 200") + "".join(f'[[node]]\nname = "big{i}"\nstage = "mix"\nparams = {{ seed = 1, pages = {PAGES} }}\nmachine = "m{i}"\n[[link]]\nfrom = "dish"\nto = "big{i}"\n' for i in range(3)))
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        for disk in disks: need(sp.run(["fallocate", "-l", f"{160 - FREE}M", disk / "other"]).returncode == 0, "fallocate")
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rounds", N, *["--retain", 300] * ("second" in sys.argv)); need(r.returncode == 0, r.stderr)
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: saved {last} of {N}; free MiB {[shutil.disk_usage(d).free >> 20 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
