#!/usr/bin/env python3
"""docs/promises.md: the graph runs, and mends failures with no operator, while two machines reach each other.

A recording has feeds of 4 KB and of 8 bytes, with one head, of five machines. That loses every packet of over 1,500
bytes to and from the others, as when its switch is restarted without jumbo frames.

Right: its work goes to another machine. Seen: the wide feed takes nothing for as long as that lasts. With --control
both feeds have frames of 4 KB."""
# Bug: 1910
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

MACHINES = 5
RATE = 10
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.
GRAPH = f"""name = "g"
node = [{{ name = "wide", stage = "input", machine = "m2" }},
        {{ name = "thin", stage = "input", machine = "m2", frame = {4096 if "--control" in sys.argv else 8} }}]
"""

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    def acked():
        return (x := c.status()) and x["inputs"][0]["acked"] or 0

    c.graph.write_text(GRAPH)
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.1.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    need(c("submit", c.graph, "--machines", MACHINES, "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
    need(status := until(lambda: acked() > 3 * RATE and c.healthy(), 60), "the run did not start")
    head = int(status["inputs"][0]["machines"][0][1:])
    pairs = [(head, i) for i in range(MACHINES) if i != head]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }",
             "add chain ip t i { type filter hook input priority 0; }", "add rule ip t i meta mark 7 drop"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        sent = f"skgid {FIRST_GROUP + a} ip daddr 127.0.1.{10 + b}"
        rules.append(f"add rule ip t o {sent} meta length > 1500 meta mark set 7")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(3)
    need(before := until(acked), "no status")
    goes_on = until(lambda: time.sleep(.5) or acked() > before + 3 * RATE, 45)
    seen = until(c.status)
    print(f"m{head} was the head; acked {before}, then {seen['inputs'][0]['acked']}; {seen['problems']}")
    sys.exit(int(not goes_on))
