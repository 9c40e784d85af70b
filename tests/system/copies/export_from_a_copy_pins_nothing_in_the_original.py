#!/usr/bin/python3
"""Promise (bug 522): what is done to a copy does not reach the original.

Steps: a snapshot of etcd is restored to a second etcd, and `export` is given that one. It pins the original's run, and reads the original's
disks. With the argument `control` the second etcd is empty.

Cause: cli/archive/leased_pin.hpp makes its own ControlCall, and so does not wait for the pulse. Its `unpin` does, so the pins stay until they lapse."""
# Bug: 563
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
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.start("export", [T, "export", c.root / "archive", "--etcd", url, "--key", c.root / "key", "--run", "g"])
    pins = until(lambda: c.status().get("pins"), 15)
    print("the original's pins:", pins)
    sys.exit(1 if pins else 0)
