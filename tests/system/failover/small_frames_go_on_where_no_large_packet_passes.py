#!/usr/bin/env python3
"""docs/promises.md: the graph runs while two machines that take work reach each other.

A slow graph has frames of 8 bytes. Every path between its four machines then loses the packets of over 1,500 bytes, as
when their one switch is restarted without jumbo frames. The graph needs no such packet.

Right: it goes on, as it did before pings were padded. Seen: two machines are set aside, which mends nothing. Mostly the
run then stands for as long as that lasts, since no log can be moved. With --control no packet is lost."""
# Bug: 1664
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

MACHINES = 4
RATE = 20
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    lines = [f'name = "g"\nrate = {RATE}\ndefaults = {{ frame = 8 }}',
             '[[node]]\nname = "n0"\nstage = "input"\nmachine = "m0"']
    for i in range(1, MACHINES):
        lines.append(f'[[node]]\nname = "n{i}"\nstage = "mix"\nparams = {{ seed = 1 }}\nmachine = "m{i}"')
        lines.append(f'[[link]]\nfrom = "n{i - 1}"\nto = "n{i}"')
    c.graph.write_text("\n".join([*lines, f'[[output]]\nname = "out"\nfrom = "n{MACHINES - 1}"\n']))
    need(c("submit", c.graph, "--machines", MACHINES, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 3 * RATE and c.healthy(), 60), "the run did not start")

    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }",
             "add chain ip t i { type filter hook input priority 0; }"]
    for a, b in [(a, b) for a in range(MACHINES) for b in range(MACHINES) if a != b]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} ct mark set 9")
    if "--control" not in sys.argv:
        rules.append("add rule ip t i ct mark 9 meta length > 1500 drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    before = until(c.saved)
    need(before, "status")
    goes_on = until(lambda: time.sleep(1) or c.saved() > before + 20 * RATE, 50)
    x = until(c.status)
    print(f"saved {before} -> {x['outputs'][0]['saved']};", x["problems"])
    sys.exit(int(not goes_on or "cut off from" in str(x["problems"])))
