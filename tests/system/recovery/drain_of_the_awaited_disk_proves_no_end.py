#!/usr/bin/env python3
"""`drain` returns only when nothing depends on the machine, even one that is off; a plain `read` exits 0 only with all that was saved; other bytes for an
acknowledged round are refused.

The faults of 305: of three machines one is absent and one is old, and after `recover` the run rightly waits for the absent one, which has the only copy of half
of the feed. The operator drains it. `drain` says at once that it can be switched off, status is clean, the end is proven, `read` exits 0 with half, and other bytes
are acknowledged. With `grow`, two new machines are started instead, to the same effect. With `wait` neither is done, and the promises hold.

ClusterRecord::awaits_lone_disk (cluster/cluster_map.cpp) goes by the standings and the size that the cluster has now, not those under which the disk may have been written."""
# Bug: 580
# Cases: grow, wait
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case, wrong = 2000, sys.argv[1:], False; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    need(c("stop").returncode == 0, "stop"); need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(4)
    absent, old, behind = "m0", ["m1"], ["m2"]
    for m in old: copy(c.root / m, c.root / f"{m}.snapshot")
    power_off(c, behind); need(until(lambda: c("submit", c.graph).returncode == 0, 60), "resume")
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    power_off(c); shutil.rmtree(c.root / "etcd")
    for m in old * (case != ["no-old-disk"]): copy(c.root / f"{m}.snapshot", c.root / m)
    for name in ["etcd", *old, *behind]: c.start(name)
    r = c("recover", "--machines", 2, timeout=90); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip()); time.sleep(3)
    if not case: r = c("drain", absent, timeout=20); print("drain:", r.returncode, r.stdout); wrong = r.returncode == 0
    if case == ["grow"]: c.agent("m3"); c.agent("m4"); until(lambda: (x := c.status()) and x["end_is_proven"], 15)
    need(x := until(c.status), "status"); print("end_is_proven:", x["end_is_proven"], "problems:", x["problems"])
    for what in (["--feed", "dish"], ["out"]):
        r = c("read", *what, timeout=15); print(f"read {what[-1]}: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
        wrong |= r.returncode == 0 and len(r.stdout) < len(data)
    c("submit", c.graph, timeout=10)
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    c.start(absent)
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 20)
    print("with every machine back, the acknowledged feed is in:", kept, "of", runs(c))
    sys.exit(int(wrong or not kept))
