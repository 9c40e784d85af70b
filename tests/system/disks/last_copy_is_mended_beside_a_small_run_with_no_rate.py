#!/usr/bin/env python3
"""Input of 128 MiB is on three of five disks of 1 GiB. Another run has 40 slow feeds, and retains 1 MB in all.
It has no `rate`, and goes as its frames come. The three are lost one at a time, each when another copy has been made,
or after 15 s. No input may be lost. With --control the small run has a rate.

It needs `unshare`, and mounts small file systems of its own."""
# Bug: 1601
import os
import shutil
import subprocess
import sys

from support.lab import GRAPH, F, Lab, bytes_in, need, said, status, until
from support.lab.small_disks import submit_and_shrink

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as lab:
    disks = [lab.root / f"m{i}" for i in range(5)]
    for disk in disks:
        disk.mkdir()
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "d", disk]).returncode == 0, "mount")

    def submit(name, text, *options):
        lab.graph.write_text(text)
        done = submit_and_shrink(lab, lab.graph, "--name", name, "--machines", len(lab.procs) - 1, *options)
        need(done.returncode == 0, said(done))

    def free_mib():
        return min(shutil.disk_usage(disk).free >> 20 for disk in disks)

    try:
        lab.cluster(3)
        data = os.urandom(1 << 20) * 128
        submit("old", GRAPH.replace(f"frame = {F}", "frame = 32768") + "frame = 16\n", "--rounds", 4096)
        need(lab("feed", "--run", "old", "dish", input=data).returncode == 0, "feed")

        def is_clean():
            seen = status(lab, "old")
            return seen and seen["state"] == "done" and all("gauges" in problem for problem in seen["problems"])

        need(until(is_clean, 60), "the old run does not end")
        folder = next(disks[0].glob("runs/*")).relative_to(disks[0])

        def new_copies():
            return [disk for disk in disks[3:] if bytes_in((disk / folder).glob("logs/0-*.log")) >= len(data)]

        lab.agent("m3")
        lab.agent("m4")
        gauges = "".join(f'[[node]]\nname = "g{i}"\nstage = "input"\nframe = {F}\n' for i in range(40))
        rate = ["--rate", 1] if "--control" in sys.argv else []
        submit("gauges", 'name = "gauges"\n' + gauges, "--retain", 100, *rate)
        need(lab("feed", "--run", "gauges", "g0", input=bytes(2 * F)).returncode == 0, "feed")
        need(until(lambda: (seen := status(lab, "gauges")) and seen["inputs"][0]["acked"] > 1, 60), "no samples")
        for disk in disks[:3]:
            lab.kill(disk.name)
            until(lambda: len(new_copies()) > disks.index(disk), 0 if disk == disks[2] else 15)
            problems = (status(lab, "old") or {}).get("problems")
            print(f"{disk.name} is lost; {free_mib()} MiB are free; {problems}", flush=True)
        done = lab("read", "--run", "old", "--feed", "dish", "--to", 4096, timeout=15)
        print(f"read gives {len(done.stdout)} of {len(data)} bytes, exit {done.returncode}: {said(done)}")
        sys.exit(int(done.stdout != data))
    finally:
        for name in list(lab.procs):
            lab.kill(name)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
