#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed".

A stage's bytes depend on its agent. Its run ends. Every copy of the output is erased, and every record on every disk.

Right: no read gives other bytes. Seen: they come out the same twice, and are believed. With --control it is sound."""
# Bug: 1460
import subprocess
import sys

from support.lab import Lab, log_files, need, power_off, until

STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Own : tidelock::Stage {
  explicit Own(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = VALUE; }
};
TIDELOCK_PLUGIN({.name = "own", .make = tidelock::make<Own>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["own.so"]
node = [{ name = "n", stage = "own" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    value = "step.round" if "--control" in sys.argv else "getppid()"
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DVALUE={value}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "own.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rounds", 1500).returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "the run did not end")
    saved = c("read", "out").stdout
    need(len(saved) == 4 * 1500, "the first read")
    power_off(c, c.machines)
    for machine in c.machines:
        for file in [*log_files(c.root / machine), *(c.root / machine).rglob("*.rec")]:
            file.unlink()
        c.start(machine)
    until(lambda: (c.status() or {}).get("state") == "failed" or c("read", "out", timeout=10).returncode == 0, 60)
    got = c("read", "out", timeout=20)
    print(f"read exits {got.returncode} with {len(got.stdout) // 4} rounds; as saved: {saved.startswith(got.stdout)}")
    sys.exit(int(not saved.startswith(got.stdout)))
