#!/usr/bin/env python3
"""The only run is to record 1.5 GB on three disks of 1 GiB. When it has 128 MiB, a fourth joins and one is lost.
The input must get its third copy again, as it does with --control, where it is to record ten times as much.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1532
import os
import shutil
import subprocess
import sys

from support.lab import GRAPH, F, Lab, log_files, need, said, status, until

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(4)]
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
        lab.agent("m3")
        need(until(lambda: (seen := lab.healthy()) and len(seen["machines"]) == 4), "m3 does not join")
        until(lambda: "m3" in status(lab, "sky")["inputs"][0]["machines"], 5)
        lab.kill("m2")

        def has_copy():
            return sum(file.stat().st_size for file in log_files(disks[3])) >= 128 << 20

        is_mended = until(has_copy, 20)
        print(f"mended: {bool(is_mended)}; {free_mib()} MiB are free; {(status(lab, 'sky') or {}).get('problems')}")
        sys.exit(int(not is_mended))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
