#!/usr/bin/env python3
"""Promise (S4, B3; bugs 234, 522, 534, 623): what is done to a copy does not reach the original.

A cluster's etcd and disks are backed up, and restored beside it as a drill. One of the copy's agents is up, not the head's. `feed --etcd THE_COPY` rightly waits.
Then any order is given to the copy, here the `submit` that resumes the run. At once the feed goes into the ORIGINAL, is acknowledged, and stays there for good.
With `no-order` it goes on waiting.

A coordinator that is alone marks nobody as down, and gives no pulse, which is all that holds the feed back (ClientSession::await_feed). But every order asks it for one
(Coordinator::receive), and the waiting feed takes that for its own."""
# Bug: 755
# Cases: no-order
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    need(until(c.healthy, 60), "not healthy"); time.sleep(6)
    other = next(m for m in c.machines if m != c.status()["inputs"][0]["machines"][0]); copy(c.root / other, c.root / "copy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    c.start("copy", [T, "agent", *at, "--name", other, "--dir", c.root / "copy", "--listen", "127.0.0.1:0"]); time.sleep(8)
    sender = c.start("feed", [T, "feed", *at, "dish"], stdin=open(c.root / "frames", "rb")); time.sleep(3)
    if "no-order" not in sys.argv: r = tl("submit", c.graph, *at, timeout=10); print("submit to the copy:", r.returncode, said(r))
    until(lambda: sender.poll() is not None, 15); got = len(c("read", "--feed", "dish").stdout) // F
    print(f"the feed to the copy exits {sender.poll()}, and the original, which was given 500 rounds, has {got}")
    sys.exit(int(got != 500))
