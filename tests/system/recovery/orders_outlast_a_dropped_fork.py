#!/usr/bin/env python3
"""Promise 2, and docs/runs.md: "Where both histories stopped or submitted a run, the later order stands." By the book: restore a snapshot, start all
the machines, and `recover` with all of them. After the snapshot the run had been resumed with --retain all, to keep everything. Three machines that
missed that boot first, and the run's source feeds them the same bytes again. The real history becomes a fork, is found to have the same input, and
is deleted without a word. Its order goes with it: the old --retain is back, and deletes acknowledged input and saved output.
MODE=stop: the order was `stop`, and the run is running again. Needs etcdctl."""
# Bug: 175
# Cases: MODE=stop
import sys
sys.dont_write_bytecode = True
from support.lab import *

RETAIN = 90000; stop = os.environ.get("MODE") == "stop"
acked = lambda c: (x := c.status()) and x["inputs"] and x["inputs"][0]["acked"] or 0
with Lab() as c:
    c.cluster(6); need(c("submit", c.graph, "--machines", 6, "--synthetic", 1, "--retain", RETAIN).returncode == 0, "submit")
    need(until(lambda: c.saved() > 2000 and c.healthy()), "not saved"); need(etcdctl(c, "snapshot", "save", c.root / "snap").returncode == 0, "snapshot")
    head = c.status()["inputs"][0]["machines"][0]; rack = [m for m in c.machines if m != head][-3:]; rest = [m for m in c.machines if m not in rack]
    for m in rack: c.sig(m, signal.SIGKILL)  # one rack loses power, and the other goes on
    for m in rack: c.kill(m)
    then = acked(c); need(until(lambda: c.saved() > then + 4000), "the rest did not go on")
    need((c("stop") if stop else c("submit", c.graph, "--synthetic", 1, "--retain", "all")).returncode == 0, "the order"); end = acked(c)
    for name in list(c.procs): c.sig(name, signal.SIGKILL)
    for name in list(c.procs): c.kill(name)
    shutil.rmtree(c.root / "etcd"); need(etcdctl(c, "snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd").returncode == 0, "restore")
    for name in ["etcd", *rack]: c.start(name)
    for m in rest: need(until(lambda: c("forget", m).returncode == 0, 60), "forget")  # or the rack could not show where the feed ends
    until(lambda: c.saved() > end + 2000, 15)
    for m in rest: c.start(m)
    until(lambda: (x := c.status()) and x["needs_recovery"], 20)
    r = c("recover", "--machines", 6); need(r.returncode == 0, r.stderr); print(r.stdout.decode()); until(lambda: len(run_names(c)) == 1 and c.healthy(), 20)
    print(c("runs").stdout.decode(), "problems:", c.status()["problems"])
    if stop: sys.exit(int(b"stopped" not in c("runs").stdout))
    until(lambda: c.saved() > RETAIN + 12000 or c.status()["inputs"][0]["first"], 70); time.sleep(1)
    reads = {name: c("read", "--run", name, "--feed", "dish", "--to", 100, timeout=20) for name in run_names(c)}
    for name, r in reads.items(): print(f"run {name}: read of its first rounds: rc={r.returncode} {r.stderr}")
    sys.exit(int(all(r.returncode != 0 for r in reads.values())))
