#!/usr/bin/env python3
"""Frames may have 64 MiB (docs/promises.md), and "the graph runs ... while two machines that take work are up, reach each other, and have
disks that answer and have room".

Three machines share a sound network of 150 Mbit/s, which carries such a frame to both other members of its log in about 7 s. With no fault,
not one round is ever saved, while the network is busy all the time. It needs `unshare` and `tc`, and makes a network of its own."""
# Bug: 193
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_NETWORK"): os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
def sh(command): need(sp.run(command, shell=True, env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}).returncode == 0, command)
def limit(mbit): sh(f"tc qdisc replace dev lo root tbf rate {mbit}mbit burst 256k latency 5ms")
def sent(): return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0]) >> 20
sh("ip link set lo up mtu 9000"); B = 64 << 20
with Lab() as c:
    c.graph.write_text(f'name = "g"\n[[node]]\nname = "a"\nstage = "noise"\nparams = {{ seed = 1 }}\n[[output]]\nname = "out"\nfrom = "a"\nframe = {B}\n')
    c.cluster(3); need(until(lambda: (x := c.status()) and len(x["machines"]) == 3), "machines"); limit(150); before = sent()
    need(c("submit", c.graph, "--machines", 3, "--rounds", 1).returncode == 0, "submit")
    saved = until(lambda: time.sleep(1) or c.saved(), 60); x = c.status()
    print(f"writing: saved {saved or 0} of 1 round after up to 60 s, with {sent() - before} MiB sent for the 128 that it takes; problems: {x and x['problems']}")
    sh("tc qdisc del dev lo root"); need(until(lambda: c.saved() and c.healthy(), 20), "not saved on a fast network"); limit(100); before = sent()
    r = c("read", "out", timeout=30); print(f"reading: rc={r.returncode}, {len(r.stdout) >> 20} of 64 MiB after up to 30 s, with {sent() - before} MiB sent")
    sys.exit(int(not saved or len(r.stdout) != B))
