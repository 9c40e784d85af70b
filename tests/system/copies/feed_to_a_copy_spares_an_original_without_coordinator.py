#!/usr/bin/env python3
"""Promise (S4, B3, F6; bugs 234, 522, 623, 755, 855): what is done to a copy does not reach the original.

A snapshot of etcd is restored beside the cluster as a drill, and `feed` is started on the copy, where it waits. The original's etcd and coordinator are then down for
a few seconds, and come back. One of the copy's agents is started. The feed exits 0, and its frames are in the ORIGINAL's feed for good. With `intact` nothing is down.

Cause: since the fix of 852, CopyCheck::ask_orphans believes for good any agent of the same term that has had no coordinator for 2 s. The copy has the original's term."""
# Bug: 881
# Cases: intact
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    def settled(): return (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3 and x
    for _ in range(12):  # The head must not be the coordinator.
        need(until(settled, 60), "not healthy"); time.sleep(3); need(before := until(settled, 60), "not healthy")
        if before["inputs"][0]["machines"][0] != before["coordinator"]: break
        c.kill(before["coordinator"]); time.sleep(2); c.start(before["coordinator"])
    else: need(False, "the head stays with the coordinator")
    head, boss = before["inputs"][0]["machines"][0], before["coordinator"]
    other = next(m for m in c.machines if m != head); copy(c.root / other, c.root / "copy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    sender = c.start("feed", [T, "feed", *at, "dish"], stdin=open(c.root / "frames", "rb")); time.sleep(2)
    if "intact" not in sys.argv:
        stalled = ["etcd"] if "etcd" in sys.argv else ["etcd", boss]
        for name in stalled: c.sig(name, signal.SIGSTOP)
        time.sleep(5)
        for name in stalled: c.sig(name, signal.SIGCONT)
        until(c.healthy, 20)
    c.start("copy", [T, "agent", *at, "--name", other, "--dir", c.root / "copy", "--listen", "127.0.0.1:0"])
    if not until(lambda: sender.poll() is not None, 8): tl("submit", c.graph, *at, timeout=5); until(lambda: sender.poll() is not None, 10)
    got = len(c("read", "--feed", "dish").stdout) // F
    print(f"head {head}, coordinator {boss}: the feed to the copy exits {sender.poll()}, and the original, which was given 500 rounds, has {got}")
    sys.exit(int(got != 500))
