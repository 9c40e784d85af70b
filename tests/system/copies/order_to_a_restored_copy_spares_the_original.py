#!/usr/bin/python3
"""Promise (S4, B3; bugs 233 and 234 for a cluster of agents): what is done to a copy does not reach the original.

Steps: a cluster of three agents has a stopped run. `etcdctl snapshot save` backs its etcd up, and the snapshot is restored to a
second etcd on another port, as in a drill. `tidelock delete --etcd THE_COPY` exits 0, and the run is gone from the
original cluster, from etcd and from every disk. With the argument `control` the second etcd is empty, and nothing is lost.

Cause: the copy's record names the original's coordinator, and the key is the same. ControlCall dials it, and a request does not
say which etcd its client read. The fix of 233 strikes the addresses out only for `run --dir` (LocalCluster::await_etcd)."""
# Bug: 522
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F)
    need(c("submit", c.graph, "--machines", 3, "--rounds", 1000).returncode == 0, "submit")
    need(c("feed", "dish", input=data).returncode == 0, "feed")
    need(until(lambda: c.status()["state"] == "done"), "not done")
    need(etcdctl(c, "snapshot", "save", c.root / "snapshot").returncode == 0, "snapshot")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab")
    if "control" not in sys.argv:
        need(etcdctl(c, "snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2").returncode == 0, "restore")
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url,
                      "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    deleted = tl("delete", "--etcd", url, "--key", c.root / "key", "--run", "g", timeout=40)
    print("delete, given to the copy:", deleted.returncode, deleted.stderr.decode())
    time.sleep(2)
    read = c("read", "--run", "g", "--feed", "dish")
    print("the original: runs", run_names(c), "; read exits", read.returncode, read.stderr.decode())
    sys.exit(0 if read.returncode == 0 and read.stdout == data else 1)
