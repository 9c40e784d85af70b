#!/usr/bin/env python3
"""docs/sick-machines.md: a straggler loses its work by itself, and "you need do nothing during the night".

One feed is recorded on four machines. The two that follow its head then each receive half of what the feed needs.

Right: the fourth takes the place of one, and the feed keeps its rate. Seen: both stay, and the feed falls behind for as
long as that lasts. With --control only one of them is slow."""
# Bug: 2100
import os
import shutil
import subprocess
import sys
import time

from support.lab import Lab, agent_at, need, sh, until

RATE = 500
FIRST_GROUP = 5000  # Each agent has a group of its own, by which the filter knows its packets.
QUEUES = "qdisc add dev lo root handle 1: htb\n" + "".join(
    f"class add dev lo parent 1: classid 1:{i} htb rate 8mbit quantum 1500\n"
    f"qdisc add dev lo parent 1:{i} bfifo limit 150000\n" for i in (1, 2, 3, 4))

if os.geteuid() != 0 or not shutil.which("nft") or not shutil.which("tc"):
    sys.exit(77)
if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
sh("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_size", 1500)
if subprocess.run(["tc", "-batch", "-"], input=QUEUES.encode()).returncode != 0:
    sys.exit(77)
with Lab() as c:
    def acked():
        return until(c.status)["inputs"][0]["acked"]

    def keeps_its_rate():
        before, then = acked(), time.time()
        time.sleep(8)
        return acked() - before > .8 * RATE * (time.time() - then)

    c.graph.write_text('name = "g"\nnode = [{ name = "dish", stage = "input" }]\n')
    c.cluster(0)
    for i in range(4):
        agent_at(c, f"m{i}", f"127.0.1.{10 + i}", pre=["setpriv", "--regid", FIRST_GROUP + i, "--clear-groups"])
    need(c("submit", c.graph, "--machines", 4, "--rate", RATE, "--synthetic", 1).returncode == 0, "submit")
    need(status := until(lambda: keeps_its_rate() and c.healthy(), 60), "the run did not start")
    head, *others = status["inputs"][0]["machines"]
    rules = ["add table ip t", "add chain ip t o { type filter hook output priority 0; }"]
    for slow in (int(name[1:]) for name in others["--control" in sys.argv:]):
        for i in set(range(4)) - {slow}:
            sent = f"skgid {FIRST_GROUP + i} ip daddr 127.0.1.{10 + slow}"
            rules.append(f"add rule ip t o {sent} meta priority set 1:{slow + 1}")
    if subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]).encode()).returncode != 0:
        sys.exit(77)
    time.sleep(2)
    goes_on = until(keeps_its_rate, 30)
    seen = until(c.status)
    print(f"the log was on {[head, *others]}; now {seen['inputs']}; {seen['problems']}")
    sys.exit(int(not goes_on))
