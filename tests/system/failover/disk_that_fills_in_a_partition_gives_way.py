#!/usr/bin/env python3
"""docs/promises.md: the graph runs, with no operator, while two machines reach each other and have disks with room.

Of three machines, the coordinator cannot connect to one, which is set aside. Then the coordinator's disk fills.

Right: the run goes on on the other two. Seen: the sound machine stays aside, and nothing more is acknowledged until the
network heals. With --control the disk has room."""
# Bug: 2082
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, power_off, sh, until

RATE = 1000
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as c:
    def goes_on(seconds):
        need(before := until(c.saved), "no status")
        return until(lambda: time.sleep(.5) or c.saved() > before + 3 * RATE, seconds)

    def is_left_out(machine):
        seen = c.status()
        return seen and all(machine not in log["machines"] for log in seen["inputs"] + seen["outputs"])

    c.graph.write_text(c.graph.read_text().replace("frame = 256", "frame = 2048"))
    c.cluster(0)
    disks = [c.root / f"m{i}" for i in range(3)]
    try:
        for i, disk in enumerate(disks):
            disk.mkdir()
            sh("mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", disk)
            agent_at(c, disk.name, f"127.0.0.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
        need(c("submit", c.graph, "--machines", 3, "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
        need(status := until(lambda: c.saved() > 3 * RATE and c.healthy(), 60), "the run did not start")
        full = status["coordinator"]
        rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
        number = int(full[1:])
        rules.append(f"add rule ip t o skgid {FIRST_GROUP + number} ip daddr 127.0.0.{10 + (number + 1) % 3} drop")
        if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
            sys.exit(77)
        need(until(lambda: is_left_out(f"m{(number + 1) % 3}"), 60) and goes_on(60), "it was not routed round")
        if "--control" not in sys.argv:
            def shrink():
                size = shutil.disk_usage(c.root / full).used + (1 << 20)
                return subprocess.run(["mount", "-o", f"remount,size={size}", c.root / full]).returncode == 0

            need(until(shrink), "the disk did not fill")
        time.sleep(15)
        has_gone_on = goes_on(30)
        print(until(c.status)["problems"])
        sys.exit(int(not has_gone_on))
    finally:
        power_off(c)
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
