#!/usr/bin/env python3
"""Partitions between working machines are routed round, and the graph runs while machines and input are to be had.

Of seven machines, three lose their way to three others. All reach the coordinator, and one group is set aside. Then two
machines of the other group go off. Five are up, and four of them reach each other.

Right: the feed goes on. Seen: it waits for "a third machine" until the network heals. With --control one goes off."""
# Bug: 1679
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, power_off, until

MACHINES = 7
RATE = 100
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    lines = [f'name = "g"\nrate = {RATE}\ndefaults = {{ frame = 64 }}']
    lines.append('[[node]]\nname = "n0"\nstage = "input"\nmachine = "m0"')
    for i in range(1, MACHINES):
        lines.append(f'[[node]]\nname = "n{i}"\nstage = "mix"\nparams = {{ seed = 1 }}\nmachine = "m{i}"')
        lines.append(f'[[link]]\nfrom = "n{i - 1}"\nto = "n{i}"')
    c.graph.write_text("\n".join([*lines, f'[[output]]\nname = "out"\nfrom = "n{MACHINES - 1}"\n']))
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    need(c("submit", c.graph, "--machines", MACHINES, "--synthetic", 1).returncode == 0, "submit")
    status = until(lambda: c.saved() > 3 * RATE and c.healthy(), 60)
    need(status, "the run did not start")

    others = [i for i in range(MACHINES) if f"m{i}" != status["coordinator"]]
    pairs = [(a, b) for a in others[::2] for b in others[1::2]]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)

    def goes_on(seconds):
        time.sleep(3)
        before = until(c.status)["inputs"][0]["acked"]
        return until(lambda: time.sleep(.5) or until(c.status)["inputs"][0]["acked"] > before + 3 * RATE, seconds)

    def group_at_work():
        members = set(until(c.status)["inputs"][0]["machines"]) - {status["coordinator"]}
        return members in [{f"m{i}" for i in group} for group in (others[::2], others[1::2])] and sorted(members)

    need(until(group_at_work, 60) and goes_on(60), "the partition was not routed round")
    time.sleep(5)
    need(group := until(group_at_work), "no group is at work")
    head = until(c.status)["inputs"][0]["machines"][0]
    power_off(c, [name for name in group if name != head][:1 if "--control" in sys.argv else 2])
    has_gone_on = goes_on(40)
    print(until(c.status)["problems"])
    sys.exit(int(not has_gone_on))
