#!/usr/bin/env python3
"""A loss. O5: "With a warm standby, no sample is lost when the head's machine or its receiver fails", and P5.

The standby's machine is cut off from the head's alone, for longer than it can hold the stream. It still gets every packet. Status stays clean, and names it as the warm standby.
Then the head's machine is killed, the head goes to that standby, and samples that it had been sent are flagged. With CONTROL=1 nothing is cut, and nothing is lost.

Cause: a standby learns what it may drop only from the head (Forwarder::catch_up, EndFinder). Cut off from that, its backlog fills with rounds that have long been logged,
and Backlog::append then throws the newest samples away. That counts as neither an outage nor a loss, so Forwarder::warmth still says warm.

It needs `nft` and root, since a machine's sockets are known by their group."""
# Bug: 789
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
    end = digitiser.sent + (2 * HOLD + 5) * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > end, 90), "the feed stands still")
    now = steady(c, 60)
    if not now: print("status does not claim a warm standby:", (c.status() or {}).get("problems")); sys.exit(int(bool(flagged_rounds(c, before["acked"]))))
    print(f"head {head}, standby {standby}; {2 * HOLD + 5} s later status is clean, with head {now['machines'][0]} and warm standby {now['standby']}")
    c.kill(now["machines"][0]); end = digitiser.sent + 4 * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > end, 90), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); digitiser.on = False
    print(f"{len(lost)} rounds are flagged"); sys.exit(int(bool(lost)))
