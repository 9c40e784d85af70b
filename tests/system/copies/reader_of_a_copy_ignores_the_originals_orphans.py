#!/usr/bin/env python3
"""Promise (R1, B5; bugs 742 and 881): what `read` gives is of the cluster that was named, and a copy is a cluster of its own.

A snapshot of etcd is taken at round 500, and restored beside the cluster with no agent. The original is fed on to round 1,000. `read --follow` waits on the copy. The original's etcd and
coordinator are paused for 5 s. The reader then prints the ORIGINAL's rounds, also those that the copy never had. With `intact` nothing is paused, and it prints none.

Cause: CopyCheck::ask_orphans believes for good any agent of the same term that has had no coordinator for 2 s. The fix of 881 stopped that only for clients that write."""
# Bug: 925
# Cases: intact
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    def settled(): return (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3 and x
    for _ in range(12):  # The head must not be the coordinator.
        need(until(settled, 60), "not healthy"); time.sleep(3); need(before := until(settled, 60), "not healthy")
        if before["outputs"][0]["machines"][0] != before["coordinator"]: break
        c.kill(before["coordinator"]); time.sleep(2); c.start(before["coordinator"])
    else: need(False, "the head stays with the coordinator")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2"); feed(c, data[500 * F:], 500)
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    c.start("read", [T, "read", *at, "out", "--follow"], stdout=open(c.root / "got", "wb")); time.sleep(2)
    stalled = [] if "intact" in sys.argv else ["etcd", before["coordinator"]]
    for name in stalled: c.sig(name, signal.SIGSTOP)
    time.sleep(5)
    for name in stalled: c.sig(name, signal.SIGCONT)
    def got(): return (c.root / "got").stat().st_size // F
    until(lambda: got() > 532, 10); print(f"the reader of the copy, which was made at round 500 and has no agent, printed {got()} rounds")
    sys.exit(int(got() > 532))
