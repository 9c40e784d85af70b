#!/usr/bin/env python3
"""Promise (S4, B3; bugs 234, 522, 534, 623): what is done to a copy does not reach the original.

A cluster's etcd and disks are backed up, and restored beside it as a drill. Only one of the copy's agents is up, that of the feed's head. After some seconds
`feed --etcd THE_COPY` exits 0: the ORIGINAL has acknowledged it, and has its frames for good. With `two` a second agent of the copy is up, and the original gets nothing.

A coordinator that is alone marks nobody as down. ClientSession::await_feed lets the feed go, since the head is the copy's own. That head stays silent, so after 5 s
LogWriter::keep_connected makes a detour through the next member, which the plan still shows as up at the original's address."""
# Bug: 756
# Cases: two
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    need(until(c.healthy, 60), "not healthy"); time.sleep(6)
    started = c.status()["inputs"][0]["machines"][:2 if "two" in sys.argv else 1]
    for m in started: copy(c.root / m, c.root / f"copy-{m}")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    for m in started: c.start(f"copy-{m}", [T, "agent", *at, "--name", m, "--dir", c.root / f"copy-{m}", "--listen", "127.0.0.1:0"])
    time.sleep(8); sender = c.start("feed", [T, "feed", *at, "dish"], stdin=open(c.root / "frames", "rb"))
    until(lambda: sender.poll() is not None, 30); got = len(c("read", "--feed", "dish").stdout) // F
    print(f"the feed to the copy exits {sender.poll()}, and the original, which was given 500 rounds, has {got}")
    sys.exit(int(got != 500))
