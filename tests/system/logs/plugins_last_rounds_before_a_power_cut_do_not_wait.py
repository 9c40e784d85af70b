#!/usr/bin/env python3
"""S2: if every copy of some output is away, it is computed again.

A live run has a sound plugin. Every machine loses power within the first stretch, and those with the output stay off.

Right: its first rounds can be read again. Seen: they wait for a holder, since no disk has their fingerprints."""
# Bug: 1400
# Open: always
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
    value = "step.round"
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DVALUE={value}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "own.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--checkpoint-every", 1000000).returncode == 0, "submit")
    need(until(lambda: c.saved() >= 4000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out", "--to", 100).stdout
    need(len(saved) == 400, "the first read")
    power_off(c, c.machines)
    for machine in c.machines:
        if not log_files(c.root / machine):
            c.start(machine)
    is_back = until(lambda: c("read", "out", "--to", 100, timeout=5).stdout == saved, 15)
    print("they are back" if is_back else (c.status() or {}).get("problems"))
    sys.exit(int(not is_back))
