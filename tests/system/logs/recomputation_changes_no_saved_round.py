#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", machines that are merely away "may cost time, but no
round", and a run fails if "a stage gives other bytes on a replay".

A stage that is not deterministic writes its process id. Its run ends, and is read. The three machines that hold the
output are switched off, of seven, and come back with their disks intact.

Right: no read gives other bytes, and in the end the saved ones are there. With --control the stage is deterministic."""
# Bug: 1400
import subprocess
import sys

from support.lab import Lab, log_files, need, power_off, until

ROUNDS = 3000
STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Suspect : tidelock::Stage {
  explicit Suspect(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = VALUE; }
};
TIDELOCK_PLUGIN({.name = "suspect", .make = tidelock::make<Suspect>})"""
GRAPH = """name = "g"
rate = 2000
plugins = ["suspect.so"]
node = [{ name = "n", stage = "suspect" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    value = "step.round" if "--control" in sys.argv else "getpid()"
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DVALUE={value}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "suspect.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--rounds", ROUNDS).returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "the run did not end")
    saved = c("read", "out").stdout
    need(len(saved) == 4 * ROUNDS, "the first read")
    holders = [m for m in c.machines if log_files(c.root / m)]
    need(len(holders) <= 5, "too few machines would be left")

    def read(when):
        got = c("read", "out", timeout=20)
        changed = sum(got.stdout[at:at + 4] != saved[at:at + 4] for at in range(0, len(got.stdout), 4))
        x = c.status() or {}
        print(f"{when}: read exits {got.returncode} with {len(got.stdout) // 4} rounds, {changed} of them changed; "
              f"the run is {x.get('state')}; copies are on {[m for m in c.machines if log_files(c.root / m)]}")
        return got.stdout

    def is_settled():
        return (c.status() or {}).get("state") == "failed" or c("read", "out", timeout=10).returncode == 0

    power_off(c, holders)
    until(is_settled, 40)
    meanwhile = read(f"with {holders} away")
    for machine in holders:
        c.start(machine)
    until(lambda: (x := c.status()) and not x["problems"], 40)
    until(lambda: not any(log_files(c.root / m) for m in holders), 5)
    sys.exit(int(read("with all back") != saved or not saved.startswith(meanwhile)))
