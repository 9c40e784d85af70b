#!/usr/bin/env python3
"""A guest's output would fill the disks in three seconds. It waits instead, and the recording goes on to its end.

It needs `unshare`, and mounts small file systems of its own."""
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
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "d", disk]).returncode == 0, "mount")
    try:
        lab.cluster(3)
        recording = f'name = "sky"\nnode = [{{ name = "dish", stage = "input", frame = {F} }}]'
        for text, options in ((recording, ["--synthetic", 1, "--rate", 1000, "--rounds", 8000, "--retain", 8000]),
                              (GRAPH + "frame = 100000\n", ["--name", "guest", "--feeds-of", "sky"])):
            lab.graph.write_text(text)
            done = lab("submit", lab.graph, "--machines", 3, *options)
            need(done.returncode == 0, said(done))
        waits = until(lambda: "is kept for the runs that record" in str(status(lab, "guest")), 90)
        is_done = until(lambda: (status(lab, "sky") or {}).get("state") == "done", 90)
        free_mib = min(shutil.disk_usage(disk).free >> 20 for disk in disks)
        print(f"the guest waits: {waits}; the recording is done: {is_done}; {free_mib} MiB are free")
        sys.exit(int(not (waits and is_done and free_mib > 16)))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
