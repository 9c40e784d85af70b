#!/usr/bin/env python3
"""Promise (S4, B3, F6; bugs 234, 522, 623, 755): what is done to a copy does not reach the original.

A snapshot of etcd is taken at round 500. Later the cluster loses its etcd, and is rebuilt by `recover`. As a drill the snapshot is restored beside it, `feed` is started
on the copy, and then one of the copy's agents. The feed exits 0, and its frames are in the ORIGINAL's feed for good. With `intact`, etcd is never lost, and it holds.

Cause: as in 851, CopyCheck::has_pulse_of compares the revisions of two etcds, so it believes the original's coordinator and drops every doubt for good. The copy's first
pulse then releases the feed. Unrelated keys stand in for a few minutes of the first etcd's life."""
# Bug: 855
# Cases: intact
import sys
sys.dont_write_bytecode = True
from support.lab import *
import urllib.request

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    for _ in range(2000): urllib.request.urlopen(c.url + "/v3/kv/put", b'{"key":"eA==","value":"eA=="}').read()
    need(before := until(c.healthy, 60), "not healthy"); time.sleep(3)
    other = next(m for m in c.machines if m != before["inputs"][0]["machines"][0]); copy(c.root / other, c.root / "copy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    if "intact" not in sys.argv: empty_etcd(c); need(c("recover", "--machines", 3).returncode == 0 and until(c.healthy, 60), "recover")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    sender = c.start("feed", [T, "feed", *at, "dish"], stdin=open(c.root / "frames", "rb")); time.sleep(3)
    c.start("copy", [T, "agent", *at, "--name", other, "--dir", c.root / "copy", "--listen", "127.0.0.1:0"])
    if not until(lambda: sender.poll() is not None, 8): tl("submit", c.graph, *at, timeout=5); until(lambda: sender.poll() is not None, 10)
    got = len(c("read", "--feed", "dish").stdout) // F
    print(f"the feed to the copy exits {sender.poll()}, and the original, which was given 500 rounds, has {got}")
    sys.exit(int(got != 500))
