#!/usr/bin/env python3
"""A loss, which the first fix of 789 caused. O5, O10 and P5: a fault of the standby alone must cost no sample.

The standby's machine stops getting the digitiser's packets, and is cut off from the head's. The head is sound, gets every packet, and reaches all of its log.
But the standby's machine has more nodes, so it is the head that is set aside. Its receiver is killed with no warm standby, and samples are flagged. Before 789 none was.
No other machine gets the packets either, so all are lost for as long as the cut lasts. With CONTROL=1 nothing is cut, and nothing is lost.

Cause: Partitions::update (coordinator/health/partitions.cpp) chooses which of the two to set aside by their nodes and their order, and does not ask whose receiver has the samples.
With that fix (agent/session/prober.cpp) a standby or a reserve that has nothing else to do with the head, and is of no use, could so put the head out of service.

It needs `nft` and root, since a machine's sockets are known by their group."""
# Bug: 908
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
    (other := c.root / "other.toml").write_text(
        'name = "other"\nrate = 20\n[defaults]\nframe = 256\n[[link]]\nfrom = "noise"\nto = "mix"\n[[output]]\nname = "out"\nfrom = "mix"\n' +
        "".join(f'[[node]]\nname = "{stage}"\nstage = "{stage}"\nparams = {{ seed = 1 }}\nmachine = "{standby}"\n' for stage in ("noise", "mix")))
    need(c("submit", other).returncode == 0 and (x := until(c.healthy, 60)) and head not in x["outputs"][0]["machines"], "a second run, apart from the head")
    c.at = [*c.at, "--run", "g"]; before = steady(c); need(before and (before["machines"][0], before["standby"]) == (head, standby), "the standby has moved")
    digitiser.deaf = set(c.machines) - {head}
    if "CONTROL" not in os.environ:
        nft("add table ip t; add chain ip t c { type filter hook output priority 0; }; " +
            "; ".join(f"add rule ip t c meta skgid {4000 + a} ip daddr 127.0.0.{10 + b} drop" for a, b in ((h, s), (s, h))))
    said = until(lambda: [p for p in (c.status() or {}).get("problems", []) if p.startswith(f"machine {head} is set aside while it is cut off")], 15)
    time.sleep(5); digitiser.deaf &= {standby}
    end = digitiser.sent + 2 * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > end, 90), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); digitiser.on = False
    print(f"head {head}, standby {standby}; {said or 'the head was not set aside'}; {len(lost)} rounds are flagged")
    need(said or not lost, "samples were lost for another reason"); sys.exit(int(bool(lost)))
