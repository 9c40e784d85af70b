#!/usr/bin/env python3
"""Every connection that stores, orders or deletes reaches the cluster that it is meant for.

A live cluster's etcd and disks are backed up, and restored beside it as a drill. The copy's agents must not call the original's coordinator, whose address
their etcd has: it would take them for its own machines, restarted, and throw those out. With `stranger`, a new machine joins the copy instead."""
# Bug: 326
# Cases: stranger
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(c("feed", "dish", input=data[:N * F]).returncode == 0 and until(c.healthy, 60), "feed")
    for m in c.machines: sp.run(["cp", "-a", c.root / m, c.root / f"copy-{m}"])
    need(etcdctl(c, "snapshot", "save", c.root / "snapshot").returncode == 0, "snapshot")
    need(c("feed", "dish", "--from", N, input=data[N * F:]).returncode == 0, "feed")
    need(etcdctl(c, "snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2").returncode == 0, "restore")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); copy = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0, 60), "no second etcd")
    for m in ["new"] if sys.argv[1:] else c.machines:
        c.start(f"copy-{m}", [T, "agent", *copy, "--name", m, "--dir", c.root / f"copy-{m}", "--listen", "127.0.0.1:0"])
    time.sleep(6); need(x := until(c.status, 60), "status")
    intruders = {m["pid"] for m in x["machines"]} & {p.pid for name, p in c.procs.items() if name.startswith("copy-")}
    thrown_out = [m for m in c.machines if c.procs[m].poll() is not None]
    print("the copy's agents in the original:", intruders, "; thrown out:", thrown_out, "; problems:", x["problems"])
    sys.exit(int(bool(intruders or thrown_out) or c("read", "--feed", "dish").stdout != data))
