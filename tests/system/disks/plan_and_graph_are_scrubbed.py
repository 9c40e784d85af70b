#!/usr/bin/python3
"""Promise (S1, T4, E2): when a copy is damaged another is made, also for a run that has ended; `problems` is empty only when all
that a run needs has its full redundancy; "every run's graph and plan are on the machines' disks too", so etcd needs no backups.

Steps: the latest run has ended. One bit of its plan's file (with the argument `graph`, of its graph's) flips on two of three
disks. The scrub goes through the run's logs, checkpoints and records many times, but these files are never mended, and status
stays clean. Then the third machine is lost with etcd. `recover` exits 0, and the acknowledged input cannot be read, though two
disks have it whole. With the argument `restart`, the two agents are restarted after the damage, which mends it.

Cause: agent/folder/plan_files.cpp (has_read) and cluster/run_graphs.cpp (load) read these files once, when the run is opened, and
report them as saved from then on. The latest run is never closed, nor is a run that is under way."""
# Bug: 528
# Cases: graph
from support.lab import *

with Lab() as c:
    c.cluster(3); data = os.urandom(1000 * F)
    need(c("submit", c.graph, "--machines", 3, "--rounds", 1000).returncode == 0, "submit")
    need(c("feed", "dish", input=data).returncode == 0, "feed")
    need(until(lambda: (s := c.healthy()) and s["state"] == "done"), "not done"); time.sleep(6)
    damaged = {}
    for m in "m0", "m1":
        [path] = (c.root / m).glob("runs/*/graph" if "graph" in sys.argv else "plans/*.plan")
        with open(path, "r+b") as file:
            content = bytearray(file.read()); content[len(content) // 2] ^= 1; file.seek(0); file.write(content)
        damaged[path] = bytes(content)
        if "restart" in sys.argv: c.kill(m); c.agent(m); time.sleep(3)

    def is_mended():
        with contextlib.suppress(FileNotFoundError): return all(not p.exists() or p.read_bytes() != d for p, d in damaged.items())

    print("mended within a minute:", bool(until(is_mended, 60))); time.sleep(3)
    problems = c.status()["problems"]; print("problems:", problems)
    if problems: sys.exit(0)

    for m in c.machines: c.kill(m)
    empty_etcd(c); shutil.rmtree(c.root / "m2")
    for m in c.machines: c.agent(m)
    recovered = c("recover", "--machines", 3, "--wait", 30); print("recover:", recovered.returncode, recovered.stdout, recovered.stderr)
    read = c("read", "--run", "g", "--feed", "dish", "--to", 1000, timeout=25); print("read:", read.returncode, len(read.stdout) // F, read.stderr)
    sys.exit(0 if read.stdout == data else 1)
