#!/usr/bin/env python3
"""docs/sizing.md: a recording that fits claims its retention, "and for each log a file and five seconds more".

On disks of 800 MiB, `sky` has eight feeds, and retains 8 MiB of each. So it needs 576 MiB. `scan` has no end, and is
fed for as long as it takes anything. Then the feeds of `sky` are fed. Nothing fails.

Right: they get past 100 MiB. Seen: once `scan` has come up to the claim, all but two of the files are dropped from it,
and `scan` takes their room too. `sky` stands for good. With --control `scan` is fed only 100 MiB.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1603
import os
import shutil
import subprocess
import sys
import time

from support.lab import GRAPH, F, Lab, T, need, said, status, until

FRAME = 32768
IN_A_MIB = (1 << 20) // FRAME

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(3)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=800m,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, *options):
        done = lab("submit", lab.graph, "--name", name, "--machines", 3, *options)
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
        antennas = "".join(f'[[node]]\nname = "dish{i or ""}"\nstage = "input"\nframe = {FRAME}\n' for i in range(8))
        lab.graph.write_text(antennas)
        submit("sky", "--rate", 10, "--retain", 8 * IN_A_MIB)
        need(takes("sky", 1, 30), "sky takes nothing")
        lab.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}") + "frame = 16\n")
        submit("scan", "--rate", 3000)
        takes("scan", 100 if "--control" in sys.argv else 700, 5)
        lab.graph.write_text(antennas)
        submit("sky", "--rate", 100, "--retain", 8 * IN_A_MIB)  # Only to be quick.
        for i in range(1, 8):
            with open("/dev/zero") as zeros:
                lab.start(f"f{i}", [T, "feed", *lab.at, "--run", "sky", f"dish{i}"], stdin=zeros)
        sys.exit(int(not takes("sky", 100, 30)))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
