#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1 and P7: the graph mends failures while two machines are up and reach each other, and most of etcd is up. Two coordinators at once are harmless.

Three machines. The coordinator loses its way to etcd, and nothing else. Another takes over, but the old one never hears of that, and counts as down for as long as the cut lasts.
When one more machine then fails, the feed and the graph stand still, though two sound machines reach each other, and one of them coordinates through a sound etcd.
With the argument `other`, the machine that is cut off from etcd is not the coordinator, and all goes on: an agent needs no etcd while it hears the coordinator."""
# Bug: 766
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(0); c.machines = ["m0", "m1", "m2"]
    for m in c.machines:  # Each reaches etcd through a proxy of its own.
        p = port(); c.start("to-" + m, ["etcd", "gateway", "start", "--endpoints", c.url.removeprefix("http://"), "--listen-addr", f"127.0.0.1:{p}", "--retry-delay", "100ms"])
        c.start(m, [T, "agent", "--etcd", f"http://127.0.0.1:{p}", "--key", c.root / "key", "--name", m, "--dir", c.root / m, "--listen", "127.0.0.1:0"])
    need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit"); feed(c, os.urandom(100 * F), 0)
    x = until(c.healthy, 60); need(x, "a clean status")
    cut = next(m for m in c.machines if (m == x["coordinator"]) != ("other" in sys.argv)); c.kill("to-" + cut); time.sleep(6)
    x = until(lambda: (x := c.status()) and x["coordinator"] != cut and x, 60); need(x, "nobody took over"); print(f"{cut} is cut off from etcd:", x["problems"])
    c.kill(next(m for m in c.machines if m not in (cut, x["coordinator"]))); time.sleep(2)
    r = c("feed", "dish", "--from", 100, input=os.urandom(100 * F), timeout=30); saved = r.returncode == 0 and until(lambda: c.saved() >= 200, 30)
    print("feed:", r.returncode, "saved:", bool(saved), (c.status() or {}).get("problems")); sys.exit(int(not saved))
