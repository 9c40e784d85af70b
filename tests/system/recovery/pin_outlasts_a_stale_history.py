#!/usr/bin/env python3
"""Promises 2 and 5, and docs/runs.md: "A pin stays unless a history that knew of it has let it go." With every disk intact, and by the book: restore a
snapshot, start all the machines, feed nothing, and `recover` with all of them. Three machines that missed the pin boot first, go on computing from
the input that is logged, and trim as --retain says. The recovery takes their trim for the run's, and the pinned input and output are given up.
Status is clean, and still lists the pin. MODE=retain: instead of the pin, the run was resumed with --retain all. Needs etcdctl."""
# Bug: 171
# Cases: MODE=retain
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 60000; data = os.urandom(N * F)
first_kept = lambda c: (x := c.status()) and x["inputs"] and x["inputs"][0]["first"] or 0
with Lab() as c:
    c.graph.write_text(GRAPH.replace("stage =", 'machine = "m0"\nstage =')); c.cluster(6); need(c("submit", c.graph, "--machines", 6, "--retain", 2000).returncode == 0, "submit"); began = time.time()
    need(c("feed", "dish", input=data).returncode == 0, "feed")  # a recording, fed ahead
    antenna = lambda: c.start("antenna", [T, "feed", *c.at, "dish", "--from", N], stdin=sp.PIPE); antenna()  # it stays connected, and sends nothing
    need(until(lambda: first_kept(c) > 1000 and c.healthy()), "nothing was trimmed")
    more = os.urandom(int((time.time() - began) * 2000) * F)  # However long that took, the recording is as far ahead of the schedule as at first.
    c.kill("antenna"); N = feed(c, more, N); data += more; antenna()
    ring = [m["name"] for m in c.status()["machines"]]; rack = [ring[ring.index("m0") - i] for i in range(3)]  # so that either half has a checkpoint
    rest = [m for m in c.machines if m not in rack]
    for m in c.machines: c.sig(m, signal.SIGSTOP)  # or the rack might save a later plan than the snapshot's, and refuse to go on from that
    need(etcdctl(c, "snapshot", "save", c.root / "snap").returncode == 0, "snapshot")
    for m in rack: c.sig(m, signal.SIGKILL)  # one rack loses power, and the other goes on
    for m in rack: c.kill(m)
    for m in rest: c.sig(m, signal.SIGCONT)
    # The graph races to catch up, so a span counts only if it was still whole when the order took effect.
    r = c("submit", c.graph, "--retain", "all") if os.environ.get("MODE") == "retain" else None
    while True:
        a = until(c.saved) + 5000; span = ["--from", a, "--to", a + 1000]; need(a < N - 20000, "too slow")
        if os.environ.get("MODE") == "retain" or b"were trimmed" not in (r := c("pin", *span, "--name", "burst")).stderr: break
    need(r.returncode == 0 and until(lambda: c.saved() > a + 3000), r.stderr)
    read = lambda name: [c("read", "--run", name, *log, *span, timeout=30) for log in (["--feed", "dish"], ["out"])]
    before = [r.stdout for r in read("g")]; need(before[0] == data[a * F:(a + 1000) * F] and len(before[1]) == 1000 * F, "the span was not saved")
    for name in list(c.procs): c.sig(name, signal.SIGKILL)
    for name in list(c.procs): c.kill(name)
    shutil.rmtree(c.root / "etcd"); need(etcdctl(c, "snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd").returncode == 0, "restore")
    for name in ["etcd", *rack]: c.start(name)
    for m in rest: need(until(lambda: c("forget", m).returncode == 0, 60), "forget")  # or the rack could not show where the feed ends
    until(c.status); antenna(); until(lambda: first_kept(c) > a + 6000, 30); time.sleep(1)
    print("the rack alone has trimmed the feed up to round", first_kept(c))
    for m in rest: c.start(m)
    until(lambda: (x := c.status()) and x["needs_recovery"], 20)
    r = c("recover", "--machines", 6); need(r.returncode == 0, r.stderr); print(r.stdout.decode(), end=""); until(c.healthy, 20); time.sleep(3)
    reads = {name: read(name) for name in run_names(c)}
    for name, both in reads.items():
        for r in both: print(f"run {name}: read of rounds {a} to {a + 1000}: rc={r.returncode}, {len(r.stdout) // F} rounds, {r.stderr}")
    x = c.status(); print("pins:", x["pins"], "problems:", x["problems"])
    sys.exit(int(all([r.stdout for r in both] != before for both in reads.values())))
