#!/usr/bin/env python3
"""A run is to record 1.5 GB on three disks of 1 GiB, and has 128 MiB so far. A replay that saves 1,600 bytes must
end, as it does with --control, where the run is to record ten times as much.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1533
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
        graph = GRAPH.replace(f"frame = {F}", "frame = 32768") + "frame = 16\n"
        submit("sky", graph, "--rounds", 450_000 if "--control" in sys.argv else 45_000)
        need(lab("feed", "dish", input=bytes(128 << 20)).returncode == 0, "feed")
        need(until(lambda: lab.saved() >= 4096 and lab.healthy(), 60), "the run does not start")
        done = lab("replay", "--run", "sky", "--name", "again", "--to", 100, timeout=20)
        is_done = until(lambda: (status(lab, "again") or {}).get("state") == "done", 5)
        problems = (status(lab, "again") or {}).get("problems")
        print(f"exit {done.returncode}: {said(done)}; done: {bool(is_done)}; {free_mib()} MiB are free; {problems}")
        sys.exit(int(not is_done))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
