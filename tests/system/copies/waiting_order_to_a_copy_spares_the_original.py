#!/usr/bin/python3
"""Promise (S4, B3; bug 522): what is done to a copy does not reach the original.

Steps: a cluster's etcd and disks are backed up, and restored beside it as a drill. `delete --etcd THE_COPY` is given before the
copy's agents are up, and waits for one. They are started. The order then goes to the original, whose run is gone for good.
With the argument `late`, the command is given after the copy's agents have taken over, and only the copy's run goes.

Cause: ClientSession::await_pulse returns as soon as the copy's new coordinator has written its pulse. The client's view of the
cluster's record is up to 2.5 s old then, and ControlCall dials the coordinator that it names: the original's."""
# Bug: 534
from support.lab import *

RUNS = [f"r{i}" for i in range(4)]  # One command for each, since a view may happen to be fresh.
with Lab() as c:
    c.cluster(3); data = os.urandom(500 * F)
    for run in RUNS:
        need(c("submit", c.graph, "--machines", 3, "--rounds", 500, "--name", run).returncode == 0, "submit")
        need(c("feed", "--run", run, "dish", input=data).returncode == 0, "feed")
        need(until(lambda: status(c, run)["state"] == "done"), "not done")
    time.sleep(8)
    for m in c.machines: sp.run(["cp", "-a", c.root / m, c.root / f"copy-{m}"])
    need(etcdctl(c, "snapshot", "save", c.root / "snapshot").returncode == 0, "snapshot")
    need(etcdctl(c, "snapshot", "restore", c.root / "snapshot", "--data-dir", c.root / "etcd2").returncode == 0, "restore")
    url, peer = (f"http://127.0.0.1:{port()}" for _ in "ab"); copy = ["--etcd", url, "--key", c.root / "key"]
    c.start("etcd2", ["etcd", "--data-dir", c.root / "etcd2", "--listen-client-urls", url, "--advertise-client-urls", url,
                      "--listen-peer-urls", peer])
    need(until(lambda: sp.run(["etcdctl", "--endpoints", url, "get", "x"], capture_output=True).returncode == 0), "no second etcd")

    def start_copies():
        for m in c.machines:
            c.start(f"copy-{m}", [T, "agent", *copy, "--name", m, "--dir", c.root / f"copy-{m}", "--listen", "127.0.0.1:0"])

    if "late" in sys.argv: start_copies(); time.sleep(5)
    deletes = [(c.start(f"delete-{run}", [T, "delete", *copy, "--run", run]), time.sleep(.4))[0] for run in RUNS]
    if "late" not in sys.argv: start_copies()
    until(lambda: all(each.poll() is not None for each in deletes), 30)
    print("given to the copy, they exit", [each.returncode for each in deletes])
    left = run_names(c); print("the original has", left, "of", RUNS)
    sys.exit(0 if sorted(left) == RUNS else 1)
