#!/usr/bin/env python3
"""Promise (S1, S8, P13): when a copy is lost another is made, also for a run that has ended, and `drain` ends while other disks have room.

A run with `--retain` has ended on three machines, with a few MiB kept. Two machines are added: one with 50 MiB free, and one with 900. m0 is drained, or with `lost` it
dies and is forgotten. One log's new copy is given to the small machine, which never makes it, and the roomy one is never asked. The drain never ends, and status is
never clean. With `roomy` both have 900 MiB. It needs `unshare`, and mounts small file systems of its own.

Since the fix of 584, Repairer::step (log/repairer.cpp) rests while under 64 MiB are free. So that disk never fills, is never short_of_disk, and
Ensembles::pick_helper goes on counting it as able."""
# Bug: 749
# Cases: lost, roomy
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 4096")); disks = {c.root / "m3": 900 if "roomy" in sys.argv else 50, c.root / "m4": 900}
    for disk, size in disks.items(): disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--retain", 1000, "--rounds", 8000, "--synthetic", 1).returncode == 0, "submit")
        need(until(lambda: (x := c.healthy()) and x["state"] == "done" and x["inputs"][0]["first"] > 0, 60), "not done")
        c.agent("m3"); c.agent("m4"); need(until(lambda: (x := c.healthy()) and len(x["machines"]) == 5), "they did not join"); time.sleep(5)
        if "lost" in sys.argv: c.kill("m0"); need(until(lambda: c("forget", "m0").returncode == 0), "forget")
        else: r = c("drain", "m0", timeout=30); print("drain:", r.returncode, said(r)[-60:])
        ok = until(c.healthy, 30); print("problems:", c.status()["problems"], "free MiB:", [shutil.disk_usage(d).free >> 20 for d in disks])
        sys.exit(int(not ok))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
