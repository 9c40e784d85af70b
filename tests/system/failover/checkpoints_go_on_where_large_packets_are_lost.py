#!/usr/bin/env python3
"""docs/promises.md: failures are mended with no operator, and status is clean only if nothing is amiss.

A run with --retain has thin logs, and one node with large snapshots. That node's machine, of six, loses every packet
of over 1,500 bytes to and from the others, as when its switch is restarted without jumbo frames.

Right: the node moves, and trimming goes on. Seen: nothing more is trimmed for as long as that lasts, under a clean
status. With --control the machine loses the small packets too."""
# Bug: 2205
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

MACHINES = 6
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.
LARGEST = 0 if "--control" in sys.argv else 1500
GRAPH = """name = "g"
defaults = { frame = 8 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "sum" }, { from = "sum", to = "sum", frame = 4096 }]
output = [{ name = "out", from = "sum" }]
"""

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.graph.write_text(GRAPH)
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.1.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    options = ["--rate", 10, "--synthetic", 1, "--retain", 20, "--checkpoint-every", 32]
    need(c("submit", c.graph, "--machines", MACHINES, *options).returncode == 0, "submit")
    need(seen := until(lambda: (x := c.healthy()) and x["inputs"][0]["first"] > 0 and x, 60), "nothing is trimmed")
    sick = int(seen["nodes"][1]["machine"][1:])
    pairs = [(sick, i) for i in range(MACHINES) if i != sick]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }",
             "add chain ip t i { type filter hook input priority 0; }", "add rule ip t i meta mark 7 drop"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        sent = f"skgid {FIRST_GROUP + a} ip daddr 127.0.1.{10 + b}"
        rules.append(f"add rule ip t o {sent} ct mark set 7")
    rules.append(f"add rule ip t o ct mark 7 meta length > {LARGEST} meta mark set 7")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    need(before := until(c.saved), "no status")
    goes_on = until(lambda: time.sleep(.5) or ((x := c.status()) and x["inputs"][0]["first"] > before + 50), 30)
    seen = until(c.status)
    print(f"from round {before} on m{sick}: saved {seen['outputs'][0]['saved']}, "
          f"trimmed to {seen['inputs'][0]['first']}; {seen['problems']}")
    sys.exit(int(not goes_on))
