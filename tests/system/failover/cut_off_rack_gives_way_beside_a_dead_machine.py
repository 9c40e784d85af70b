#!/usr/bin/env python3
"""P1 and P5: partitions are routed round, and status says why a run waits.

Racks of four, two and two machines. One of the last rack is off. The largest then loses its way to the others, but not
to etcd. Three machines of two racks are left, which is enough.

Right: the run goes on there. Seen: the coordinator changes every two seconds, nothing is logged, and status seldom
answers. With --control no machine is off."""
# Bug: 2080
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, power_off, until

RACKS = "aaaabbcc"
RATE = 100
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.cluster(0)
    for i, rack in enumerate(RACKS):
        in_its_group = ["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"]
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", "--rack", rack, pre=in_its_group)
        need(until(lambda: "now coordinates" in (c.root / "m0.log").read_text(), 60), "no coordinator")
    need(c("submit", c.graph, "--machines", len(RACKS), "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 3 * RATE and (x := c.healthy()) and x["racks"]["can_lose_one"], 60), "no start")
    if "--control" not in sys.argv:
        power_off(c, ["m7"])
        need(until(lambda: (x := c.status()) and x["problems"] == ["machine m7 is down"], 60), "no failover")

    largest = range(RACKS.count("a"))
    pairs = [(a, b) for a in largest for b in range(len(largest), len(RACKS))]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(25)
    before = until(c.saved, 20)
    goes_on = before and until(lambda: time.sleep(.5) or c.saved() > before + 3 * RATE, 20)
    turns = sum(log.read_text().count("this machine now coordinates") for log in c.root.glob("m*.log"))
    print(f"status answers: {bool(before)}; the run goes on: {bool(goes_on)}; {turns} coordinators so far")
    sys.exit(int(not goes_on))
