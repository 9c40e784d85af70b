#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", and machines that are merely away cost no round.

A stage's bytes depend on its machine. After some stretches, all three machines lose their power. One stays off for a
while, with a sound copy. The others come back with empty disks.

Right: no read gives other bytes. Seen: the saved rounds have other bytes, also once that machine is back, and the run
goes on. With --control the power goes within the first stretch."""
# Bug: 2203
import shutil
import subprocess
import sys

from support.lab import Lab, log_files, need, power_off, until

STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Own : tidelock::Stage {
  explicit Own(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = getppid(); }
};
TIDELOCK_PLUGIN({.name = "own", .make = tidelock::make<Own>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["own.so"]
node = [{ name = "n", stage = "own" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "own.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    stride = 1000000 if "--control" in sys.argv else 500
    need(c("submit", c.graph, "--machines", 3, "--checkpoint-every", stride).returncode == 0, "submit")
    need(until(lambda: c.saved() >= 2000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out").stdout
    need(len(saved) >= 8000, "the first read")
    holders = [m for m in c.machines if log_files(c.root / m)]
    away = min(holders, key=lambda m: int(log_files(c.root / m)[0].stem.split("-")[2]))
    need(until(lambda: c.saved() > len(saved) // 4 + 500 and c.healthy(), 60), "not healthy")
    power_off(c, c.machines)
    for machine in c.machines:
        if machine == away:
            continue
        shutil.rmtree(c.root / machine)
        c.start(machine)

    def read():
        return c("read", "out", "--to", len(saved) // 4, timeout=3).stdout

    meanwhile = until(read, 20) or b""
    c.start(away)
    until(lambda: len(read()) == len(saved), 60)
    at_last = read()
    print(f"as saved while {away} is away: {saved.startswith(meanwhile)}; and once it is back: {at_last == saved}")
    sys.exit(int(not saved.startswith(meanwhile) or at_last != saved))
