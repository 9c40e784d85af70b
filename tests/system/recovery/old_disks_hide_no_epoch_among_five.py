#!/usr/bin/env python3
"""Among five machines acknowledged input survives any two losses; an old disk catches up before it votes; a machine that is away costs only time.

The faults of 305, on five machines. While two are down, a stopped run is resumed and fed on three. After a power cut that loses etcd, two of those are back from
snapshots and the third is slow to boot, as in 300. `recover` calls the end proven, `read` exits 0 with half, and other bytes are acknowledged for the rest.
With `pair`, one is drained, two were down and the run went on with two, so ONE old disk and one absent are enough. With `no-old-disk` the promises hold.

ClusterRecord::awaits_lone_disk (cluster/cluster_map.cpp) never waits among five or more, since an epoch is then "on three disks". That allows for one old disk where two
are promised, and Code::choose gave a pair when only two machines are at hand."""
# Bug: 581
# Cases: pair, no-old-disk
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case, wrong = 2000, sys.argv[1:], False; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    need(c("stop").returncode == 0, "stop"); need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(4)
    written = 2 if case == ["pair"] else 3; absent, old, behind = "m0", c.machines[1:written], c.machines[written:]
    for m in old: copy(c.root / m, c.root / f"{m}.snapshot")
    power_off(c, behind)
    if case == ["pair"]: need(until(lambda: c("drain", "m4").returncode == 0, 60), "drain")
    need(until(lambda: c("submit", c.graph).returncode == 0, 60), "resume")
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    power_off(c); shutil.rmtree(c.root / "etcd")
    for m in old * (case != ["no-old-disk"]): copy(c.root / f"{m}.snapshot", c.root / m)
    for name in ["etcd", *old, *behind]: c.start(name)
    r = c("recover", "--machines", 4, timeout=90); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip()); time.sleep(3)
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
