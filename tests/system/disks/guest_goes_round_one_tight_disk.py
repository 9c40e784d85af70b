#!/usr/bin/env python3
"""A graph runs while two machines have room. One disk of six has little more than a recording needs of it,
and the others have plenty. A guest of that recording must go on, as it would if that disk were quite full.

It needs `unshare`, and mounts a small file system of its own."""
import os
import subprocess
import sys

from support.lab import GRAPH, F, Lab, need, said, status, until

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disk = lab.root / "m5"
    disk.mkdir()
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=320m,mode=700", "d", disk]).returncode == 0, "mount")
    try:
        lab.cluster(6)
        inputs = (f'[[node]]\nname = "{name}"\nstage = "input"\nframe = {F}\n' for name in ["dish", *"abcde"])
        recording = 'name = "sky"\n' + "".join(inputs)
        guest = GRAPH.replace('name = "sum"\n', 'name = "sum"\nmachine = "m5"\n')
        for text, options in ((recording, ["--synthetic", 1, "--rate", 100, "--retain", 1000]),
                              (guest, ["--name", "guest", "--feeds-of", "sky"])):
            lab.graph.write_text(text)
            done = lab("submit", lab.graph, "--machines", 6, *options)
            need(done.returncode == 0, said(done))
        goes_on = until(lambda: (seen := status(lab, "guest")) and seen["outputs"][0]["saved"] >= 1000, 60)
        seen = until(lambda: status(lab, "guest"), 60)
        print(f"{seen['inputs'][0]['acked']} rounds are logged,",
              f"and the guest has saved {seen['outputs'][0]['saved']}: {seen['problems']}")
        sys.exit(int(not goes_on))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        subprocess.run(["umount", "-l", disk])
