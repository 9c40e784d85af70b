#!/usr/bin/env python3
"""A node that comes back with an old disk must catch up before it votes; a plain `read` exits 0 only if it printed all that was saved; other bytes for an
acknowledged round are refused.

The faults of 123, but the run was stopped when the snapshot was taken. Three machines. While one is down, the run is resumed and fed on the other two. After a power cut
one of those stays off, the other is back from the snapshot, and etcd is lost. `recover` calls the end proven, `read` exits 0 with half of the feed, and other
bytes are acknowledged for the rest. With `etcd-kept` the same disks make the feed wait.

"It takes two to hide an epoch" (coordinator/facts/run_reports.cpp, proof.cpp) counts only absent disks, and one of the two may be old."""
# Bug: 305
# Cases: etcd-kept
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 2000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    need(c("stop").returncode == 0, "stop"); need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(4)
    absent, old, behind = c.machines
    copy(c.root / old, c.root / "snapshot"); c.kill(behind)
    need(until(lambda: c("submit", c.graph).returncode == 0, 60), "resume")
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    power_off(c); copy(c.root / "snapshot", c.root / old)
    if sys.argv[1:] != ["etcd-kept"]: shutil.rmtree(c.root / "etcd")
    for name in ["etcd", old, behind]: c.start(name)
    r = c("recover", "--machines", 2, timeout=90); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip()); time.sleep(3)
    need(x := until(c.status), "status"); print("end_is_proven:", x["end_is_proven"], "problems:", x["problems"])
    wrong = False
    for what in (["--feed", "dish"], ["out"]):
        r = c("read", *what, timeout=15); print(f"read {what[-1]}: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
        wrong |= r.returncode == 0 and len(r.stdout) < len(data)
    c("submit", c.graph, timeout=10)
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    c.start(absent)
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 20)
    print("with the third machine back, the acknowledged feed is in:", kept, "of", runs(c))
    sys.exit(int(wrong or not kept))
