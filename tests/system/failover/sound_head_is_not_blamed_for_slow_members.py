#!/usr/bin/env python3
"""docs/sick-machines.md: a straggler is a machine that holds the rest back, and only that loses its work.

One feed is recorded on three machines. The two that follow its head then each receive half of what the feed needs.

Right: the head, which is the only sound machine, stays in service. Seen: it is set aside, and the feed has two copies
and is no faster. With --control only one of them is slow."""
# Bug: 2100
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, sh, until

FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.
QUEUES = "qdisc add dev lo root handle 1: htb\n" + "".join(
    f"class add dev lo parent 1: classid 1:{i} htb rate 8mbit quantum 1500\n"
    f"qdisc add dev lo parent 1:{i} bfifo limit 150000\n" for i in (1, 2, 3))

if os.geteuid() != 0 or not shutil.which("nft") or not shutil.which("tc"):
    sys.exit(77)
if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
sh("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_size", 1500)
if subprocess.run(["tc", "-batch", "-"], input=QUEUES.encode()).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def stragglers():
        return [machine["name"] for machine in until(c.status)["machines"] if machine.get("straggler")]

    c.graph.write_text('name = "g"\nnode = [{ name = "dish", stage = "input" }]\n')
    c.cluster(0)
    for i in range(3):
        agent_at(c, f"m{i}", f"127.0.1.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    need(c("submit", c.graph, "--machines", 3, "--rate", 500, "--synthetic", 1).returncode == 0, "submit")
    need(status := until(lambda: (x := c.healthy()) and x["inputs"][0]["acked"] > 2500 and x, 60), "it did not start")
    head, *others = status["inputs"][0]["machines"]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for slow in (int(name[1:]) for name in others["--control" in sys.argv:]):
        for i in set(range(3)) - {slow}:
            sent = f"skgid {FIRST_GROUP + i} ip daddr 127.0.1.{10 + slow}"
            rules.append(f"add rule ip t o {sent} meta priority set 1:{slow + 1}")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    is_blamed = until(lambda: time.sleep(.5) or head in stragglers(), 25)
    print(f"the head was {head}; {until(c.status)['problems']}")
    sys.exit(int(bool(is_blamed)))
