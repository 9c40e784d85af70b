#!/usr/bin/env python3
"""Promise (R1, T4; bug 742): what `read` and `status` say is true of the cluster that was named, and a copy is a cluster of its own.

A snapshot of etcd is taken at round 500. Later the cluster loses its etcd, is rebuilt by `recover`, and is fed on to round 2,000. As a drill, the snapshot is restored
beside it, with no agent and no disk. `status --etcd THE_COPY` exits 0, with the original's machines and its 2,000 rounds. With `intact`, etcd is never lost, and it holds.

Cause: CopyCheck::has_pulse_of compares the revisions of two different etcds. The rebuilt one counts from 1 again, so the snapshot's last pulse looks newer than
the coordinator's, until the new etcd has had as many writes as the old had in its whole life. Here unrelated keys stand in for a few minutes of that life."""
# Bug: 851
# Cases: intact
import sys
sys.dont_write_bytecode = True
from support.lab import *
import urllib.request

with Lab() as c:
    c.cluster(3); data = os.urandom(2000 * F)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    for _ in range(2000): urllib.request.urlopen(c.url + "/v3/kv/put", b'{"key":"eA==","value":"eA=="}').read()
    need(before := until(c.healthy, 60), "not healthy"); time.sleep(2)
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    if "intact" not in sys.argv: empty_etcd(c); need(c("recover", "--machines", 3).returncode == 0, "recover")
    feed(c, data[500 * F:], 500); need(c.status()["coordinator"] == before["coordinator"], "another coordinator")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    told = tl("status", *at, timeout=10); print(f"status of the copy exits {told.returncode}:\n{told.stdout.decode()}")
    sys.exit(int(told.returncode == 0))
