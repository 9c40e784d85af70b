#!/usr/bin/env python3
"""A node that comes back with an old disk must catch up before it votes. `recover` resumes a run only "if it can prove where it ends", and other
bytes for an acknowledged round are refused (INTERFACE.md). A plain `read` exits 0 only if it printed all that was saved (promise 4).

Three machines. One is down while the other two acknowledge more. After a power cut one of those two stays off, the other is back from a snapshot,
and etcd is lost. `recover` calls the end proven. `read` then exits 0 with half of the feed, and other bytes are acknowledged for the rest.
With etcd intact (argument `etcd-kept`), the same disks make the feed wait, which is right."""
# Bug: 123
# Cases: etcd-kept
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy()), "not saved"); time.sleep(1)
    absent, old, behind = c.status()["inputs"][0]["machines"]
    copy(c.root / old, c.root / "snapshot"); c.kill(behind)
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N), "not saved")
    power_off(c); copy(c.root / "snapshot", c.root / old)
    if sys.argv[1:] != ["etcd-kept"]: shutil.rmtree(c.root / "etcd")
    for name in ["etcd", old, behind]: c.start(name)
    r = c("recover", "--machines", 2); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip()); time.sleep(3)
    x = c.status(); print("end_is_proven:", x["end_is_proven"], "problems:", x["problems"])
    wrong = False
    for what in (["--feed", "dish"], ["out"]):
        r = c("read", *what, timeout=15); print(f"read {what[-1]}: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
        wrong |= r.returncode == 0 and len(r.stdout) < len(data)
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    c.start(absent); time.sleep(8)
    print("with the third machine back, the acknowledged feed is in:", [n for n in runs(c) if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], "of", list(runs(c)))
    sys.exit(int(wrong))
