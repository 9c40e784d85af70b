#!/usr/bin/env python3
"""A loss, which the second fix of 789 missed. O5: "With a warm standby, no sample is lost when the head's machine or its receiver fails."

As in 789, the standby is cut off from the head alone. The head is killed just before the standby's hold is full of rounds that have long been logged. Status is clean, and
names it as warm. It has no room left for the time that the failover takes, and drops those samples. With CONTROL=1 nothing is cut, and nothing is lost.

Cause: Forwarder::warmth said cold only once samples have been dropped, and not while it has too little room to bridge a failover.

It needs `nft` and root, since a machine's sockets are known by their group."""
# Bug: 913
# Cores: 6
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not shutil.which("nft") or sp.run(["setpriv", "--regid=4000", "--clear-groups", "true"]).returncode != 0: sys.exit(77)
def nft(rules): need(sp.run(["nft", rules]).returncode == 0, rules)
HOLD, HEAD = 10, 9

with Lab() as c:
    c.cluster(0); c.ports = {f"m{i}": 14000 + i for i in range(HEAD + 5)}; c.machines = list(c.ports)
    def join(i):
        c.start(f"m{i}", ["setpriv", f"--regid={4000 + i}", "--clear-groups", "env", f"PORT={14000 + i}",
                          T, "agent", *c.at, "--name", f"m{i}", "--dir", c.root / f"m{i}", "--listen", f"127.0.0.{10 + i}:7420"])
        need(until(lambda: sum(machine["up"] for machine in (c.status() or {"machines": []})["machines"]) > i, 60), "an agent did not join")
    def submit(standby):
        write_graph(c, f"{RECEIVE} --hold {HOLD}", standby); text = c.graph.read_text().replace('"input"', '"input"\nmachine = "m%d"' % HEAD)
        c.graph.write_text(text.replace('from = "dish"', 'from = "sum"') + '[[node]]\nname = "sum"\nstage = "mix"\nparams = { seed = 1 }\nmachine = "m0"\n[[link]]\nfrom = "dish"\nto = "sum"\n')
        need(c("submit", c.graph).returncode == 0, "submit")
    # The standby is to have neither a part of the log, which takes ten machines, nor the head's checkpoints, which go to the next ones: as is usual in a large cluster.
    for i in range(HEAD + 1): join(i)
    submit(False); digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND and c.healthy(), 60), "no samples")
    for i in range(HEAD + 1, HEAD + 5): join(i)
    keepers = c.machines[HEAD + 1:HEAD + 4]
    for m in keepers: need(c("drain", m).returncode == 0, "drain")
    for _ in range(10):  # A machine is passed over while it is new.
        time.sleep(4); submit(True); before = steady(c); need(before, "no warm standby")
        if before["standby"] == c.machines[-1]: break
        submit(False)
    else: need(False, "no standby apart from the log")
    for m in keepers: need(c("drain", m, "--undo").returncode == 0, "undo")
    time.sleep(8); before = steady(c); need(before and before["standby"] == c.machines[-1], "the standby has moved")
    head, standby = before["machines"][0], before["standby"]; h, s = c.machines.index(head), c.machines.index(standby)
    if "CONTROL" not in os.environ:
        nft("add table ip t; add chain ip t c { type filter hook output priority 0; }; " +
            "; ".join(f"add rule ip t c meta skgid {4000 + a} ip daddr 127.0.0.{10 + b} drop" for a, b in ((h, s), (s, h))))
    end = time.time() + 2 * HOLD - .03; time.sleep(end - .3 - time.time()); x = c.healthy(); time.sleep(max(0, end - time.time()))
    if not x or x["inputs"][0]["standby"] != standby: print("status does not claim that it is warm"); sys.exit(0)
    c.kill(head); end = digitiser.sent + 4 * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > end, 90), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); digitiser.on = False
    print(f"status was clean, with warm standby {standby}; {len(lost)} rounds are flagged"); sys.exit(int(bool(lost)))
