#!/usr/bin/env python3
"""S2: if every copy of some output is away, it is computed again.

A live run has a sound plugin. The machines that hold its output go off, of seven, and so its node moves.

Right: its first rounds can be read again."""
# Bug: 1400
import subprocess
import sys

from support.lab import Lab, log_files, need, power_off, until

STAGE = """#include <tidelock/stage.hpp>
struct Sound : tidelock::Stage {
  explicit Sound(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = step.round; }
};
TIDELOCK_PLUGIN({.name = "sound", .make = tidelock::make<Sound>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["sound.so"]
node = [{ name = "n", stage = "sound" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "sound.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7).returncode == 0, "submit")
    need(seen := until(lambda: c.saved() >= 2000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out", "--to", 1000).stdout
    need(len(saved) == 4000, "the first read")
    power_off(c, {seen["nodes"][0]["machine"], *(m for m in c.machines if log_files(c.root / m))})
    is_back = until(lambda: c("read", "out", "--to", 1000, timeout=5).stdout == saved, 15)
    print("they are back" if is_back else (c.status() or {}).get("problems"))
    sys.exit(int(not is_back))
