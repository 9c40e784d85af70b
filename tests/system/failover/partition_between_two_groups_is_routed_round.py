#!/usr/bin/env python3
"""docs/limits.md: partitions "between two working machines are routed round". docs/promises.md: the graph runs while
two machines that take work reach each other.

Of eleven machines, five lose their way to five others, as when the link between two switches fails. All still reach
etcd, and the eleventh, which coordinates. So either side and the eleventh are six that reach each other.

Right: within a minute the output goes on. Seen: it stands for as long as the partition lasts. With
--control only one pair is cut."""
# Bug: 1405
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

MACHINES = 11
RATE = 300
SIDE = 1 if "--control" in sys.argv else 5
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
    pairs = [(a, b) for a in others[::2][:SIDE] for b in others[1::2][:SIDE]]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for a, b in pairs + [pair[::-1] for pair in pairs]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(5)
    before = until(c.saved)
    need(before, "status")
    goes_on = until(lambda: time.sleep(1) or c.saved() > before + 10 * RATE, 60)
    x = until(c.status)
    print(f"saved {before} -> {x['outputs'][0]['saved']}, acked {x['inputs'][0]['acked']};",
          x["problems"], x["held_back_by"])
    subprocess.run(["nft", "delete", "table", "ip", "t"], check=True)
    print("it goes on once healed:", bool(until(lambda: c.saved() > before + 10 * RATE)))
    sys.exit(int(not goes_on))
