#!/usr/bin/env python3
"""Acknowledged input survives one old disk; an old disk catches up before it votes; a machine that is away costs only time. docs/promises.md: "After `recover`,
the runs wait for one missing disk if any other machine has restarted, since that one's disk may be old."

Three machines. m2 is paused, and hears nothing, while a stopped run is resumed and fed on m0 and m1. Those two lose their power. m1 comes back from a snapshot, with the etcd that it hosts, and m0
is slow to boot. m2 goes on, and knows that etcd is old. `recover` does not wait for m0, although m1 has restarted: the end is called proven, `read` exits 0 with half, and other
bytes are acknowledged for acknowledged rounds. With `five` there are five machines, of which two are paused and two are old. With `empty-etcd`, `recover` waits and all is well.

Agent::report (agent/agent.cpp) sets outlived_etcd if the process has ever served under any map. m1 has, for a moment, under the old etcd. So may_have_heard_an_old_disk
(coordinator/recovery/recovery.cpp) takes it for a machine that has kept running."""
# Bug: 935
# Cases: five, empty-etcd
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case, wrong = 2000, sys.argv[1:], False; data = os.urandom(2 * N * F); count, written = (5, 3) if "five" in case else (3, 2)
with Lab() as c:
    c.cluster(count); need(c("submit", c.graph, "--machines", count).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    need(c("stop").returncode == 0, "stop"); need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(4)
    absent, old, behind = "m0", c.machines[1:written], c.machines[written:]
    for name in ["etcd", *old]: c.sig(name, signal.SIGSTOP)
    for name in ["etcd", *old]: copy(c.root / name, c.root / f"{name}.snapshot")
    for name in ["etcd", *old]: c.sig(name, signal.SIGCONT)
    for verb in (["pin", "--from", 0, "--to", 10, "--name", "p"], ["unpin", "p"]): need(c(*verb).returncode == 0, verb)  # So all have seen a later etcd.
    need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); time.sleep(2)
    for m in behind: c.sig(m, signal.SIGSTOP)
    others = ["etcd", absent, *old]; power_off(c, others); [c.start(name) for name in others]  # As in a partition, nothing more lands in their sockets.
    need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == written, 60), "not taken for down")
    need(until(lambda: c("submit", c.graph).returncode == 0, 60), "resume")
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    power_off(c, ["etcd", absent, *old])
    for name in ["etcd", *old]: copy(c.root / f"{name}.snapshot", c.root / name)
    if "empty-etcd" in case: shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *old]: c.start(name)
    if "empty-etcd" in case: time.sleep(5)
    else: need(until(lambda: (x := c.status()) and {m["name"] for m in x["machines"] if m["up"]} == set(old), 60), "they did not start")
    for m in behind: c.sig(m, signal.SIGCONT)
    need(until(lambda: "older than the disks" in said(c("runs", timeout=10)), 60), "the old etcd was not noticed")
    r = c("recover", "--machines", count - 1, timeout=90); need(r.returncode == 0, r.stderr); print(r.stdout.decode().strip()[:400])
    until(lambda: (x := c.status()) and x["end_is_proven"], 10)
    need(x := until(c.status), "status"); print("end_is_proven:", x["end_is_proven"], "acked:", x["inputs"][0]["acked"], "problems:", [p[:70] for p in x["problems"]])
    for what in (["--feed", "dish"], ["out"]):
        r = c("read", *what, timeout=15); print(f"read {what[-1]}: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
        wrong |= r.returncode == 0 and len(r.stdout) < len(data)
    c("submit", c.graph, timeout=10)
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    c.start(absent)
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 150)
    print("with every machine back, the acknowledged feed is in:", kept, "of", runs(c))
    sys.exit(int(wrong or not kept))
