#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", and a run fails if "a stage gives other bytes on a
replay".

A stage that is not deterministic writes its process id. Its run ends, and is read. Every copy of the output is erased.

Right: no read gives other bytes. With --control the stage is deterministic."""
# Bug: 1460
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
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rounds", ROUNDS).returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "the run did not end")
    saved = c("read", "out").stdout
    need(len(saved) == 4 * ROUNDS, "the first read")
    power_off(c, c.machines)
    for machine in c.machines:
        for file in log_files(c.root / machine):
            file.unlink()
        c.start(machine)
    until(lambda: (c.status() or {}).get("state") == "failed" or c("read", "out", timeout=10).returncode == 0, 40)
    got = c("read", "out", timeout=20)
    print(f"read exits {got.returncode} with {len(got.stdout) // 4} rounds; as saved: {saved.startswith(got.stdout)}")
    sys.exit(int(not saved.startswith(got.stdout)))
