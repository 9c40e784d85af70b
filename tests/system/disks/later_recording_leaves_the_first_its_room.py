#!/usr/bin/env python3
"""docs/sizing.md: a recording that fits claims its room, and "a recording gets only what is left when you submit it".

On disks of 600 MiB, `sky` retains 300 MiB. Then `scan` is submitted, which is to record 450 MiB, and is fed for as
long as it takes anything. Then `sky` is fed 400 MiB.
That is refused, which is all that happens in the case `refused`. In the others the disks are larger while `scan` is
submitted again.

Right: all of that is acknowledged. Seen: `scan` takes the room that `sky` had claimed, and `sky` stands for good short
of its retention, so it never trims. With --control `scan` has no last round, and is fed the same: then it gives way.
In the case `output` it is the output of `scan` that has those 450 MiB. So it is in the case `restarts`, where
each agent is then restarted, and a new head must not take what the last one was refused.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1600
# Cases: output, restarts, refused
import os
import shutil
import subprocess
import sys
import time

from support.lab import GRAPH, F, Lab, T, feed, need, said, status, until
from support.lab.small_disks import submit_and_shrink

FRAME = 32768
IN_A_MIB = (1 << 20) // FRAME
IS_OUTPUT = "output" in sys.argv or "restarts" in sys.argv

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(3)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, *options):
        words = lab.graph, "--name", name, "--machines", 3, *options
        done = submit_and_shrink(lab, *words) if "--rounds" in options else lab("submit", *words)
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
        submit("sky", "--rate", 300, "--retain", 300 * IN_A_MIB)
        need(takes("sky", 1, 30), "sky takes nothing")
        if IS_OUTPUT:
            lab.graph.write_text(GRAPH + f"frame = {FRAME}\n")
        refused = lab("submit", lab.graph, "--name", "scan", "--rounds", 450 * IN_A_MIB)
        assert refused.returncode == 2 and "together with run sky" in said(refused), said(refused)
        if "refused" in sys.argv:
            sys.exit(int(not takes("sky", 400, 20)))
        submit("scan", "--rate", 3000, *([] if "--control" in sys.argv else ["--rounds", 450 * IN_A_MIB]))
        if IS_OUTPUT:
            feed(lab, bytes(F * (450 * IN_A_MIB - 100)), 0, "--run", "scan")
            until(lambda: shutil.disk_usage(disks[0]).free < 250 << 20, 10)
        else:
            takes("scan", 450, 5)
        for machine in lab.machines if "restarts" in sys.argv else []:
            lab.kill(machine)
            lab.start(machine)
            time.sleep(5)
            print(f"after restarting {machine}, {[shutil.disk_usage(disk).free >> 20 for disk in disks]} MiB are free")
        sys.exit(int(not takes("sky", 400, 20)))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
