#!/usr/bin/env python3
"""INTERFACE.md: "`problems` ... is empty only when every saved round of the run ... has its full redundancy."

The path to m2 drops large packets, as a switch without jumbo frames does. Pings and reports get through, and batches of records do not.
m2 is a member of both logs and never gets a byte of either, while thousands of rounds are acknowledged and saved. Status stays clean until
the head has 64 MiB waiting for it, which takes a slow log hours. It needs `unshare` and `nft`, and makes a network of its own."""
# Bug: 196
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_NETWORK"): os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
def sh(command): need(sp.run(command, shell=True, env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}).returncode == 0, command)
sh("ip link set lo up mtu 9000 && nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip daddr 127.0.0.12 meta length > 1500 drop'")
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 4096").replace("rate = 2000", "rate = 100")
                       .replace('stage = "input"', 'stage = "input"\nmachine = "m0"').replace('stage = "mix"', 'stage = "mix"\nmachine = "m0"'))
    c.cluster(0)
    for i in range(3):
        c.start(f"m{i}", [T, "agent", *c.at, "--name", f"m{i}", "--dir", c.root / f"m{i}", "--listen", f"127.0.0.{10 + i}:7420"])
        need(until(lambda: "now coordinates" in (c.root / "m0.log").read_text()), "no coordinator")
    need(c("submit", c.graph, "--machines", 3, "--synthetic", 1).returncode == 0, "submit"); time.sleep(20); false = 0
    for _ in range(5):
        x = until(c.status); need(x and x["outputs"][0]["saved"] > 1000, "it does not run")
        held = {m: sum(f.stat().st_size for f in (c.root / m).glob("runs/*/logs/0-*")) // 4104 for m in ("m0", "m1", "m2")}
        print(f"acked {x['inputs'][0]['acked']} on {x['inputs'][0]['machines']}; rounds on the disks: {held}; problems: {x['problems']}")
        false += not x["problems"] and held["m2"] < x["inputs"][0]["acked"] - 1500; time.sleep(5)
    sys.exit(int(false >= 2))
