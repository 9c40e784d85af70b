#!/usr/bin/env python3
"""docs/racks.md: among three racks any one may be lost, and the runs go on with no operator.

Racks of four, two and one machines. The largest loses its way to the others. All still reach the coordinator.

Right: the run goes on. Seen: the two small racks are set aside, and the logs wait "for a second rack" until the network
heals. With --control the largest loses its power instead."""
# Bug: 2081
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, power_off, until

RACKS = "aaaabbc"
RATE = 100
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.cluster(0)
    agent_at(c, "desk", "127.0.0.9", "--coordinate-only")
    need(until(lambda: "now coordinates" in (c.root / "desk.log").read_text(), 60), "no coordinator")
    for i, rack in enumerate(RACKS):
        in_its_group = ["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"]
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", "--rack", rack, pre=in_its_group)
    need(c("submit", c.graph, "--machines", len(RACKS), "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 3 * RATE and (x := c.healthy()) and x["racks"]["can_lose_one"], 60), "no start")

    largest = range(RACKS.count("a"))
    pairs = [(a, b) for a in largest for b in range(len(largest), len(RACKS))]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} drop")
    if "--control" in sys.argv:
        power_off(c, [f"m{i}" for i in largest])
    elif subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(25)
    before = until(c.saved)
    need(before, "no status")
    goes_on = until(lambda: time.sleep(.5) or c.saved() > before + 3 * RATE, 30)
    seen = until(c.status)
    print(f"{seen['coordinator']} coordinates; saved {before}, then {seen['outputs'][0]['saved']}; {seen['problems']}")
    sys.exit(int(not goes_on))
