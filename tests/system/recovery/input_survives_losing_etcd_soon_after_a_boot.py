#!/usr/bin/env python3
"""Acknowledged input survives one old disk; an old disk catches up before it answers; a plain `read` that exits 0 has printed all. The cause is that of 935, with no old etcd.

Three machines, and twelve stopped runs. While m2 is down each is resumed, fed and stopped. After a power cut m1 is back from a snapshot, m2 is back, and m0 is slow to boot. etcd is
intact, but is lost before the closed runs have all been checked, which goes four at a time. `recover` does not wait for m0, and `read` exits 0 with half of each run that had not had its turn.
With `at-once`, etcd is lost in the power cut, and `recover` waits.

outlived_etcd (agent/agent.cpp) is set once a process has served under any map, though its disk has caught up only with the runs that have been open since."""
# Bug: 936
# Cases: at-once
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, names = 500, [f"r{i}" for i in range(12)]; data = os.urandom(2 * N * F)
with Lab() as c:
    def observe(name, first):
        need(until(lambda: c("submit", c.graph, "--name", name, "--machines", 2 if first else 3).returncode == 0, 60), "submit")
        feed(c, data[first * F:][:N * F], first); need(c("stop").returncode == 0, "stop")
    c.cluster(3)
    for name in names: observe(name, 0)
    need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(7)
    copy(c.root / "m1", c.root / "snapshot"); power_off(c, ["m2"])
    for name in names: observe(name, N)
    time.sleep(25)  # Until they are closed. If they are not, the promise holds.
    power_off(c); copy(c.root / "snapshot", c.root / "m1")
    if "at-once" not in sys.argv:
        for name in ["etcd", "m1", "m2"]: c.start(name)
        need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == 2, 60), "they did not start"); time.sleep(3); c.kill("etcd")
    shutil.rmtree(c.root / "etcd")
    for name in {"etcd", "m1", "m2"} - c.procs.keys(): c.start(name)
    need(until(lambda: "older than the disks" in said(c("runs", timeout=10)), 60), "the empty etcd was not noticed")
    r = c("recover", "--machines", 2, timeout=90); need(r.returncode == 0, r.stderr); print("recover waits for m0:", b"others have restarted" in r.stdout); time.sleep(3)
    reads = {name: c("read", "--feed", "dish", "--run", name, timeout=3) for name in names}
    short = {name: len(r.stdout) // F for name, r in reads.items() if r.returncode == 0 and r.stdout != data}
    print(f"read exits 0 with fewer than the {2 * N} acknowledged rounds:", short)
    for name in list(short)[:1]:
        c("submit", c.graph, "--name", name, timeout=10); r = c("feed", "dish", "--run", name, "--from", N, input=os.urandom(100 * F), timeout=8)
        print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:])
    sys.exit(int(bool(short)))
