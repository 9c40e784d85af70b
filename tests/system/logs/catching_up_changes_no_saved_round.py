#!/usr/bin/env python3
"""docs/promises.md: a saved round is never lost or changed, and machines that are merely away cost no round.

A live run's stage is not deterministic: it writes its process id. Of seven machines, the three that have its output go
off for some seconds, and so does the coordinator. They return with their disks.

Right: `read` gives what a follower was given before, whether or not the run has failed. Seen: the last of those rounds
have other bytes, the run goes on, and status is clean. With --control only the node's machine goes off.

etcd is frozen first only so that its count of the saved rounds is always behind. Otherwise it is by up to a second."""
# Bug: 1604
import signal
import subprocess
import sys

from support.lab import Lab, T, need, power_off, said, until

STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Pid : tidelock::Stage {
  explicit Pid(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = getpid(); }
};
TIDELOCK_PLUGIN({.name = "pid", .make = tidelock::make<Pid>})"""
GRAPH = """name = "g"
plugins = ["pid.so"]
node = [{ name = "n", stage = "pid" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "pid.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.cluster(7)
    c.graph.write_text(GRAPH)
    need(c("submit", c.graph, "--machines", 7, "--rate", 1000).returncode == 0, "submit")
    followed = c.root / "followed"
    with open(followed, "wb") as file:
        c.start("follower", [T, "read", *c.at, "out", "--follow"], stdout=file)
    need(until(lambda: followed.stat().st_size > 4 * 1000), "nothing is saved")
    seen = until(c.healthy)
    need(seen, "not healthy")
    off = {seen["nodes"][0]["machine"]}
    if "--control" not in sys.argv:
        off |= {seen["coordinator"], *seen["outputs"][0]["machines"]}
    c.sig("etcd", signal.SIGSTOP)
    size = followed.stat().st_size
    need(until(lambda: followed.stat().st_size > size + 4 * 1500), "nothing more is saved")
    power_off(c, [*off, "follower"])
    c.sig("etcd", signal.SIGCONT)
    given = followed.read_bytes()
    rounds = len(given) // 4
    until(lambda: (x := c.status()) and (x["state"] == "failed" or x["outputs"][0]["saved"] > rounds + 1000), 20)
    for machine in off:
        c.start(machine)
    seen = until(lambda: (x := c.status()) and not x["problems"] and x, 30) or until(c.status)
    done = c("read", "out", "--to", rounds)
    changed = [r for r in range(rounds) if done.stdout[4 * r:4 * r + 4] != given[4 * r:4 * r + 4]]
    print(f"the run is {seen['state']}, with problems {seen['problems']}; read exits {done.returncode} {said(done)}")
    print(f"of {rounds} rounds that the follower was given, {len(changed)} have changed, from {changed[:1]}")
    sys.exit(int(bool(changed)))
