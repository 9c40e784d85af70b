#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", and machines that are merely away cost no round.

A stage's first frame is a header that names its machine. That machine restarts within the first stretch, so the node's
record of it lacks the beginning. The run ends. Of seven machines, the four with round 0 are off for some seconds.

Right: no read gives other bytes. Seen: round 0 is replaced, for good, under a clean status. With --control the machine
does not restart."""
# Bug: 1660
import subprocess
import sys

from support.lab import Lab, log_files, need, power_off, until

ROUNDS = 25000
STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Headed : tidelock::Stage {
  explicit Headed(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = step.round ? step.round : getppid(); }
};
TIDELOCK_PLUGIN({.name = "headed", .make = tidelock::make<Headed>})"""
GRAPH = """name = "g"
plugins = ["headed.so"]
node = [{ name = "n", stage = "headed" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""


def holders_of_round_0(c):
    return {m for m in c.machines if any(path.name.endswith("-0.log") for path in log_files(c.root / m))}


with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "headed.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(7)
    submit = ["submit", c.graph, "--machines", 7, "--rounds", ROUNDS, "--checkpoint-every", 10000]
    need(c(*submit, "--rate", 100).returncode == 0, "submit")
    seen = until(lambda: c.saved() >= 300 and c.healthy(), 60)
    need(seen, "not healthy")
    if "--control" not in sys.argv:
        machine = seen["nodes"][0]["machine"]
        c.kill(machine)
        need(until(lambda: (x := c.status()) and x["nodes"][0]["machine"] != machine), "the node did not move")
        goal = c.saved() + 100
        need(until(lambda: c.saved() > goal), "the run did not go on")
        need(until(lambda: len(holders_of_round_0(c) - {machine}) == 4, 60), "its copy was not replaced")
        c.start(machine)
        need(until(c.healthy, 60), "it did not return")
    need(c(*submit, "--rate", "max").returncode == 0, "hurry")
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "the run did not end")
    saved = c("read", "out").stdout
    need(len(saved) == 4 * ROUNDS, "the first read")
    need(until(lambda: len(holders_of_round_0(c)) == 4, 60), "round 0 has a fifth copy")
    holders = holders_of_round_0(c)

    reads = []
    power_off(c, holders)
    until(lambda: reads.append(c("read", "out", timeout=10)) or reads[-1].returncode == 0, 20)
    for machine in holders:
        c.start(machine)
    seen = until(lambda: (x := c.status()) and not x["problems"] and x, 15) or until(c.status)
    until(lambda: reads.append(c("read", "out", timeout=10)) or reads[-1].returncode == 0, 20)
    print(f"round 0 was {saved[:4].hex()}, and is {reads[-1].stdout[:4].hex()}; read exits {reads[-1].returncode};",
          f"the run is {seen['state']}, with problems {seen['problems']}")
    sys.exit(int(reads[-1].stdout != saved or any(not saved.startswith(read.stdout) for read in reads)))
