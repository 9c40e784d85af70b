#!/usr/bin/env python3
"""docs/limits.md: partitions "between two working machines are routed round". docs/sick-machines.md: a machine whose
frames are slow to arrive, as with packet loss, loses its work.

Of four machines, the feed's head loses every packet of over 1,500 bytes to and from the others, as when its switch
is restarted without jumbo frames. The other three are sound, and have all the input.

Right: within 45 s the output goes on. Seen: it stands for as long as that lasts, and no machine is set aside. With
--control it loses all those packets."""
# Bug: 1605
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, until

MACHINES = 4
RATE = 200
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.

if os.geteuid() != 0 or not shutil.which("nft"):
    sys.exit(77)
with Lab() as c:
    c.cluster(0)
    for i in range(MACHINES):
        agent_at(c, f"m{i}", f"127.0.0.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    lines = [f'name = "g"\nrate = {RATE}\n[[node]]\nname = "n0"\nstage = "input"\nmachine = "m0"']
    for i in range(1, MACHINES):
        lines.append(f'[[node]]\nname = "n{i}"\nstage = "mix"\nparams = {{ seed = 1 }}\nmachine = "m{i}"')
        lines.append(f'[[link]]\nfrom = "n{i - 1}"\nto = "n{i}"')
    c.graph.write_text("\n".join([*lines, f'[[output]]\nname = "out"\nfrom = "n{MACHINES - 1}"\n']))
    need(c("submit", c.graph, "--machines", MACHINES, "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: c.saved() > 3 * RATE and c.healthy(), 60), "the run did not start")

    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }",
             "add chain ip t i { type filter hook input priority 0; }"]
    for a, b in [pair for i in range(1, MACHINES) for pair in ((0, i), (i, 0))]:
        rules.append(f"add rule ip t o meta skgid {FIRST_GROUP + a} ip daddr 127.0.0.{10 + b} ct mark set 9")
    rules.append(f"add rule ip t i ct mark 9 meta length > {0 if '--control' in sys.argv else 1500} drop")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(2)
    before = until(c.saved)
    need(before, "status")
    goes_on = until(lambda: time.sleep(1) or c.saved() > before + 15 * RATE, 45)
    x = until(c.status)
    print(f"saved {before} -> {x['outputs'][0]['saved']};", x["problems"], x["held_back_by"])
    subprocess.run(["nft", "delete", "table", "ip", "t"], check=True)
    print("it goes on once healed:", bool(until(lambda: c.saved() > before + 15 * RATE)))
    sys.exit(int(not goes_on))
