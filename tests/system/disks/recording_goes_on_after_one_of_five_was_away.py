#!/usr/bin/env python3
"""docs/promises.md: a failure costs time. The graph "stalls, and goes on when the cause has gone".

Five machines have disks of 300 MiB. A run retains 300 MiB of input, which is 150 on each. One machine is off while
350 MiB are offered, and then returns with its disk.

Right: the feed goes on, at the latest then. Seen: meanwhile it is logged as four whole copies, which fill the other
disks. Those are never made shards again, and nothing is trimmed until more is logged, so the run stands for good with
all five up. With --control no machine is off.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1602
import os
import shutil
import subprocess
import sys
import time

from support.lab import GRAPH, F, Lab, T, need, said, status, until
from support.lab.small_disks import submit_and_shrink, unpackable

FRAME = 32768
IN_A_MIB = (1 << 20) // FRAME

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(5)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, *options):
        done = submit_and_shrink(lab, lab.graph, "--name", name, "--machines", 5, *options)
        need(done.returncode == 0, said(done))

    def takes(run, first_mib, mib, patience_s):
        """Feeds it until all is acknowledged, or nothing more has been for so long."""
        with unpackable((mib - first_mib) << 20) as frames:
            lab.start("feed", [T, "feed", *lab.at, "--run", run, "dish", "--from", first_mib * IN_A_MIB], stdin=frames)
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
        lab.cluster(5)
        lab.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}") + "frame = 16\n")
        submit("sky", "--rate", 500, "--retain", 300 * IN_A_MIB)
        need(takes("sky", 0, 50, 30), "sky takes nothing")
        if "--control" not in sys.argv:
            lab.kill("m3")
        takes("sky", 50, 400, 10)
        if "m3" not in lab.procs:
            lab.start("m3")
        need(until(lambda: (seen := status(lab, "sky")) and all(m["up"] for m in seen["machines"])), "m3 is not up")
        goes_on = takes("sky", until(lab.status)["inputs"][0]["acked"] // IN_A_MIB, 450, 30)
        print(until(lab.status)["problems"])
        sys.exit(int(not goes_on))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
