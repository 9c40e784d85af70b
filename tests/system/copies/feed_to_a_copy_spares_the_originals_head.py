#!/usr/bin/python3
"""Promise (S4, B3; bugs 234, 522, 534): what is done to a copy does not reach the original.

Steps: a cluster's etcd and disks are backed up, and restored beside it as a drill. Two of the copy's three agents are started, not the head's. Ten seconds later
`feed --etcd THE_COPY` exits 0: the ORIGINAL's head has acknowledged it, and its frames are in the original's feed for good, and not in the copy's.
With the argument `all`, every agent of the copy is up first, and only the copy gets them.

Cause: the copy's coordinator has a pulse, and has called its roll. But its feed waits for the third member, so the plan keeps the original's head,
with its address and incarnation, and the client dials that though it is shown as down."""
# Bug: 623
from support.lab import *

RUNS = ["g"]
with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F); (c.root / "frames").write_bytes(data)
    for run in RUNS:
        need(c("submit", c.graph, "--machines", 3, "--name", run).returncode == 0, "submit")
        need(c("feed", "--run", run, "dish", input=data[:500 * F]).returncode == 0, "feed")
    time.sleep(8)
    for m in c.machines: sp.run(["cp", "-a", c.root / m, c.root / f"copy-{m}"])
    need(etcdctl(c, "snapshot", "save", c.root / "snapshot").returncode == 0, "snapshot")
    need(etcdctl(c, "snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2").returncode == 0, "restore")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); copy = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url,
                      "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")
    def start_copy(m): c.start(f"copy-{m}", [T, "agent", *copy, "--name", m, "--dir", c.root / f"copy-{m}", "--listen", "127.0.0.1:0"])
    def feed(): return [c.start(f"feed-{run}", [T, "feed", *copy, "--run", run, "dish"], stdin=open(c.root / "frames", "rb")) for run in RUNS]

    head = status(c, RUNS[0])["inputs"][0]["machines"][0]
    first = c.machines if "all" in sys.argv else [m for m in c.machines if m != head]
    for m in first: start_copy(m)
    time.sleep(10); feeds = feed()
    until(lambda: all(each.poll() is not None for each in feeds), 20)
    if head not in first: start_copy(head)
    until(lambda: all(each.poll() is not None for each in feeds), 30)
    print("given to the copy, they exit", [each.returncode for each in feeds])
    acked = [status(c, run)["inputs"][0]["acked"] for run in RUNS]; print("the original has", acked)
    print("the copy has", [len(tl("read", *copy, "--run", run, "--feed", "dish", timeout=15).stdout) // F for run in RUNS])
    sys.exit(int(acked != [500] * len(RUNS)))
