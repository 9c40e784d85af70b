#!/usr/bin/env python3
"""A run has 20 slow feeds, and retains 500 KB in all, on three disks of 1 GiB. A recording with no end is submitted
beside it. Its input must be acknowledged, since the disks are empty. With --control the small run has no retention.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1531
import os
import shutil
import subprocess
import sys

from support.lab import GRAPH, F, Lab, need, said, status, until

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(3)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, text, *options):
        lab.graph.write_text(text)
        done = lab("submit", lab.graph, "--name", name, "--machines", 3, *options)
        need(done.returncode == 0, said(done))

    def free_mib():
        return min(shutil.disk_usage(disk).free >> 20 for disk in disks)

    try:
        lab.cluster(3)
        gauges = "".join(f'[[node]]\nname = "g{i}"\nstage = "input"\nframe = {F}\n' for i in range(20))
        retention = [] if "--control" in sys.argv else ["--retain", 100]
        submit("gauges", 'name = "gauges"\n' + gauges, "--synthetic", 1, "--rate", 1, *retention)
        need(until(lambda: (seen := status(lab, "gauges")) and seen["inputs"][0]["acked"] > 1, 60), "no samples")
        submit("sky", GRAPH)
        done = lab("feed", "--run", "sky", "dish", input=bytes(100 * F), timeout=25)
        problems = (status(lab, "sky") or {}).get("problems")
        print(f"feed: exit {done.returncode}, {done.stdout[-20:]}; {free_mib()} MiB are free; {problems}")
        sys.exit(int(done.returncode != 0))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
