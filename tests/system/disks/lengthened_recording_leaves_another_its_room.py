#!/usr/bin/env python3
"""docs/sizing.md: a recording that fits claims its room, and "a recording gets only what is left when you submit it".

On disks of 600 MiB, `scan` is to record 10 MiB. Then `sky` is submitted, which retains 300 MiB, and fits. `scan` is
submitted again, to record 450 MiB. It is fed for as long as it takes anything, and then `sky` is fed 400 MiB.

Right: all of that is acknowledged. Seen: `scan` takes the room that `sky` had claimed, and `sky` stands for good.
With --control `scan` is stopped before it is submitted again.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 2202
import os
import shutil
import subprocess
import sys
import time

from support.lab import GRAPH, F, Lab, T, need, said, status, until
from support.lab.small_disks import submit_and_shrink

FRAME = 32768
IN_A_MIB = (1 << 20) // FRAME

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(3)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, *options):
        done = submit_and_shrink(lab, lab.graph, "--name", name, "--machines", 3, *options)
        need(done.returncode == 0, said(done))

    def takes(run, mib, patience_s):
        """Feeds it until all is acknowledged, or nothing more has been for so long."""
        with open(lab.root / f"{run}.frames", "w+b") as frames:
            frames.truncate(mib << 20)
            lab.start("feed", [T, "feed", *lab.at, "--run", run, "dish"], stdin=frames)
        acked, since = 0, time.time()
        while acked < mib * IN_A_MIB and time.time() - since < patience_s:
            time.sleep(.3)
            seen = until(lambda: status(lab, run))
            need(seen, "status")
            if seen["inputs"][0]["acked"] > acked:
                acked, since = seen["inputs"][0]["acked"], time.time()
        lab.kill("feed")
        print(f"{run} took {acked // IN_A_MIB} of {mib} MiB; {shutil.disk_usage(disks[0]).free >> 20} MiB are free")
        return acked == mib * IN_A_MIB

    try:
        lab.cluster(3)
        lab.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}") + "frame = 16\n")
        submit("scan", "--rate", 2000, "--rounds", 10 * IN_A_MIB)
        submit("sky", "--rate", 300, "--retain", 300 * IN_A_MIB)
        need(takes("sky", 1, 30), "sky takes nothing")
        if "--control" in sys.argv:
            need(lab("stop", "--run", "scan").returncode == 0, "stop")
        submit("scan", "--rate", 3000, "--rounds", 450 * IN_A_MIB)
        takes("scan", 450, 5)
        sys.exit(int(not takes("sky", 400, 20)))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
