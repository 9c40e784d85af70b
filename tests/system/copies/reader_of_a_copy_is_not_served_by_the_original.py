#!/usr/bin/env python3
"""Promise (R1, T4; bugs 234, 326, 522, 563, 623): a copy is a cluster of its own. What `read` and `status` say is true of the cluster that was named.

A cluster is backed up at round 500, and fed on to round 2,000. As a drill, the snapshot of etcd is restored beside it. Before any of the copy's agents is up,
`status --etcd THE_COPY` is clean, with all machines up, and `read --etcd THE_COPY` exits 0 with 2,000 rounds: both were answered by the ORIGINAL. So the drill
passes although the copy has no disk at all. With one of its agents up, status says 500 and `read` still gives the original's 2,000.
With `gone`, the original is switched off first, and nothing false is said.

ClientSession::await_pulse is called only for orders and feeds. A reader dials whatever address and incarnation the snapshot has, even of a machine that is down."""
# Bug: 742
# Cases: gone
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(2000 * F)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, data[:500 * F], 0)
    need(x := until(c.healthy, 60), "not healthy"); time.sleep(4)
    other = next(m for m in c.machines if m != x["inputs"][0]["machines"][0]); copy(c.root / other, c.root / "copy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snapshot"); ctl("snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2")
    feed(c, data[500 * F:], 500)
    if "gone" in sys.argv: power_off(c)
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); at = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    def is_false(when):
        read, told = tl("read", *at, "--feed", "dish", timeout=15), tl("status", *at, "--json", timeout=15)
        problems = json.loads(told.stdout)["problems"] if told.returncode == 0 else None
        print(f"{when}: read exits {read.returncode} with {len(read.stdout) // F} rounds, of 500 in the copy; problems: {problems}")
        return len(read.stdout) > 500 * F or problems == []
    wrong = is_false("with no agent")
    c.start("copy", [T, "agent", *at, "--name", other, "--dir", c.root / "copy", "--listen", "127.0.0.1:0"]); time.sleep(5)
    sys.exit(int(is_false("with one") or wrong))
