#!/usr/bin/env python3
"""Acknowledged input survives the loss of any two among five or more machines (promise 5), a machine that is merely away costs only time, and an old disk
catches up before it votes.

Five machines, of which two are down for a while, so the feed is acknowledged on three whole copies. The power fails. Two of the three come back
with old disks (`empty`: one old and one empty, with etcd intact), and the third, which has everything, is slow to boot. etcd has been lost and is recovered, or (`etcd-kept`) is intact,
and the power failed within a second of the acknowledgement. The two old disks are believed: the feed reopens short, `read` exits 0 with half of it, and other bytes are
acknowledged for acknowledged rounds. With `all-boot` the third machine starts with the others, and nothing is lost.

The seal allows for w - k - absent() old disks (coordinator/logs/seal.cpp), so a machine that is only away uses up one of the two losses."""
# Bug: 300
# Cases: etcd-kept, empty, all-boot
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 1000, sys.argv[1:]; data = os.urandom(2 * N * F)
with Lab() as c:
    c.graph.write_text(GRAPH.replace("rate = 2000", "rate = 100000"))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(x := until(c.healthy, 60), "not healthy")
    down = [m for m in c.machines if m != x["coordinator"]][:2]; power_off(c, down)
    def is_on_three(): return (x := c.status()) and x["inputs"][0]["open"] and sorted(x["inputs"][0]["machines"]) == sorted(set(c.machines) - set(down)) and x
    need(until(is_on_three, 60), "the feed did not move")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N, 60), "not saved"); time.sleep(2)
    need(x := until(is_on_three, 60), "the feed moved again"); slow, *old = x["inputs"][0]["machines"]
    for m in old: copy(c.root / m, c.root / f"{m}.snapshot")
    acked = feed(c, data[N * F:], N); power_off(c); print("acked", acked)
    for m in old: copy(c.root / f"{m}.snapshot", c.root / m)
    if case == ["empty"]: shutil.rmtree(c.root / old[0])
    if case not in (["etcd-kept"], ["empty"]): shutil.rmtree(c.root / "etcd")
    first = [*old, *down, *[slow] * (case == ["all-boot"])]
    for name in ["etcd", *first]: c.start(name)
    if case not in (["etcd-kept"], ["empty"]): r = c("recover", "--machines", len(first), timeout=90); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip())
    until(lambda: (x := c.status()) and x["inputs"] and x["inputs"][0]["open"], 15)
    need(x := until(c.status), "no status"); print("status: acked", x["inputs"][0]["acked"], x["problems"])
    r = c("read", "--feed", "dish", timeout=15); print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
    wrong = r.returncode == 0 and r.stdout != data
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    if slow not in c.procs: c.start(slow)
    def keepers(): return [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data]
    kept = until(keepers, 20); print("with every machine back, the acknowledged feed is in:", kept, "of", runs(c), (c.status() or {}).get("problems"))
    sys.exit(int(wrong or not kept))
