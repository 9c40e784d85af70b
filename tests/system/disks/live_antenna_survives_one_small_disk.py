#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. 660, with a live antenna.

Four machines, no `--retain`. One of the feed's three has 10 MiB free, and all others 2 GiB. The graph waits for another feed, which is 35 s late. The feed is held at
the small disk's limit, its receiver's `--hold` (5 s here) overflows, and the samples are logged as flags. With `roomy` none is lost.
It needs `unshare`, and mounts small file systems of its own. The cause is that of 660."""
# Bug: 663
# Cases: roomy
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as c:
    write_graph(c, RECEIVE + " --hold 5")
    c.graph.write_text(c.graph.read_text().replace('from = "dish"', 'from = "sum"') + '[[node]]\nname = "other"\nstage = "input"\n[[node]]\nname = "sum"\nstage = "mix"\n'
                       'params = { seed = 1 }\n[[link]]\nfrom = "other"\nto = "sum"\n[[link]]\nfrom = "dish"\nto = "sum"\n')
    disks = [c.root / f"m{i}" for i in range(4)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        cluster_with_ports(c, 4); need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit")
        need(x := until(lambda: (d := dish(c)).get("source_pid") and d), "no source")
        if "roomy" not in sys.argv: need(sp.run(["mount", "-o", "remount,size=10m", c.root / x["machines"][-1]]).returncode == 0, "remount")
        digitiser = Digitiser(c); time.sleep(35); print("sent", digitiser.sent, "acked", dish(c).get("acked"), c.status()["problems"])
        need(c("feed", "other", input=bytes(FRAME * 40000)).returncode == 0, "feed")
        sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent), "the feed did not go on")
        lost = flagged_rounds(c, 2500); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
        sys.exit(int(bool(lost)))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
