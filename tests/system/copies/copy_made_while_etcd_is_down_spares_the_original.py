#!/usr/bin/env python3
"""Promise (S4, B3, F6, R1; bugs 742, 851, 881): what is done to a copy does not reach the original, and a copy answers only for itself.

A cluster's etcd is down, and its folder is copied and started beside it. `status` and `read` of that copy, which has no agent, are answered by the ORIGINAL's agents.
A `feed` to the copy waits. The original's etcd comes back, and one of the copy's agents is started: the feed exits 0, and its frames are in the original's feed for good.
With `intact` the original's etcd is back before the copy is used, and nothing reaches the original.

Cause: CopyCheck::ask_coordinator believes every agent for good once an answer names a pulse that its etcd has. A coordinator whose etcd is down names the last one
that it could write, and the copy has that."""
# Bug: 915
# Cases: intact
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    def settled(): return (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3 and x
    need(until(settled, 60), "not healthy"); time.sleep(3); need(before := until(settled, 60), "not healthy")
    head = before["inputs"][0]["machines"][0]; other = next(m for m in c.machines if m != head); copy(c.root / other, c.root / "copy")
    c.kill("etcd"); copy(c.root / "etcd", c.root / "etcd2")
    def bring_back(): c.start("etcd"); need(until(c.healthy, 60), "the original is not back"); time.sleep(1)
    if "intact" in sys.argv: bring_back()
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    sender = c.start("feed", [T, "feed", *at, "dish"], stdin=open(c.root / "frames", "rb")); time.sleep(3)
    print("with no agent, status of the copy exits", tl("status", *at, timeout=4).returncode, "and read gives", len(tl("read", *at, "out", timeout=4).stdout) // F, "rounds")
    if "intact" not in sys.argv: bring_back()
    c.start("copy", [T, "agent", *at, "--name", other, "--dir", c.root / "copy", "--listen", "127.0.0.1:0"])
    if not until(lambda: sender.poll() is not None, 8): tl("submit", c.graph, *at, timeout=5); until(lambda: sender.poll() is not None, 10)
    got = len(c("read", "--feed", "dish").stdout) // F
    print(f"head {head}, coordinator {before['coordinator']}: the feed to the copy exits {sender.poll()}, and the original, which was given 500 rounds, has {got}")
    sys.exit(int(got != 500))
