#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", and machines that are merely away cost no round.

A stage's bytes depend on its machine. Within its first stretch, all seven lose their power. One of the output's holders
stays off for a while, with a sound copy. The others come back with empty disks.

Right: no read gives other bytes. Seen: every saved round has other bytes, also once that holder is back. With --control
only the holders lose their power."""
# Bug: 2084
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
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--checkpoint-every", 1000000).returncode == 0, "submit")
    need(until(lambda: c.saved() >= 2000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out").stdout
    need(len(saved) >= 8000, "the first read")
    holders = [m for m in c.machines if log_files(c.root / m)]
    away = min(holders, key=lambda m: int(log_files(c.root / m)[0].stem.split("-")[2]))
    need(until(lambda: c.saved() > len(saved) // 4 + 500 and c.healthy(), 60), "not healthy")
    cut = holders if "--control" in sys.argv else c.machines
    power_off(c, cut)
    for machine in cut:
        if machine == away:
            continue
        if machine in holders:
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
