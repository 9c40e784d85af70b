#!/usr/bin/env python3
"""docs/promises.md: the graph runs, and mends failures with no operator, while two machines reach each other.

A guest reduces a feed of 4 KB frames to a thin output, on one machine of six. That loses every packet of over 1,500
bytes to and from the others, as when its switch is restarted without jumbo frames. The recording is fed on.

Right: the guest goes to another machine. Seen: it saves nothing more for as long as that lasts. With --control the
machine loses the small packets too."""
# Bug: 2204
import os
import shutil
import subprocess
import sys

from support.lab import Lab, agent_at, need, status, until

MACHINES = 6
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.
LARGEST = 0 if "--control" in sys.argv else 1500
RECORDING = """name = "sky"
defaults = { frame = 4096 }
node = [{ name = "dish", stage = "input" }]
"""
GRAPH = """name = "g"
node = [{ name = "dish", stage = "input", machine = "SICK" },
        { name = "sum", stage = "mix", machine = "SICK", params = { seed = 1 } }]
link = [{ from = "dish", to = "sum", frame = 4096 }]
output = [{ name = "out", from = "sum", frame = 8 }]
"""

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.graph.write_text(RECORDING)
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.1.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    need(c("submit", c.graph, "--machines", MACHINES, "--rate", 100).returncode == 0, "submit")
    need(c("feed", "dish", input=os.urandom(300 * 4096)).returncode == 0, "feed")
    need(seen := until(c.healthy, 60), "the recording did not start")
    sick = int(seen["inputs"][0]["machines"][2][1:])
    c.graph.write_text(GRAPH.replace("SICK", f"m{sick}"))
    need(c("submit", c.graph, "--feeds-of", "sky", "--from", 0).returncode == 0, "the guest")
    need(c("read", "--run", "g", "out", "--follow", "--to", 300).returncode == 0, "the guest did not start")
    need(until(lambda: (x := status(c, "g")) and not x["problems"], 60), "not healthy")
    pairs = [(sick, i) for i in range(MACHINES) if i != sick]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }",
             "add chain ip t i { type filter hook input priority 0; }", "add rule ip t i meta mark 7 drop"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        sent = f"skgid {FIRST_GROUP + a} ip daddr 127.0.1.{10 + b}"
        rules.append(f"add rule ip t o {sent} ct mark set 7")
    rules.append(f"add rule ip t o ct mark 7 meta length > {LARGEST} meta mark set 7")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    need(c("feed", "--run", "sky", "dish", "--from", 300, input=os.urandom(300 * 4096)).returncode == 0, "feed")
    read = c("read", "--run", "g", "out", "--follow", "--to", 600, timeout=25)
    seen = until(lambda: status(c, "g"))
    print(f"m{sick} had the guest; saved {seen['outputs'][0]['saved']} of 600; {seen['problems']}")
    sys.exit(int(read.returncode != 0))
