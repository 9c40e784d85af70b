#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed".

A stage's bytes depend on its machine. Within its first stretch, that machine and the others with the output lose their
disks, of seven.

Right: the run fails, and no read gives other bytes. With --control the stage is sound, and all its rounds come back."""
# Bug: 1460
import shutil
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
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--checkpoint-every", 1000000).returncode == 0, "submit")
    need(seen := until(lambda: c.saved() >= 2000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out").stdout
    need(len(saved) >= 8000, "the first read")
    wiped = {seen["nodes"][0]["machine"], *(m for m in c.machines if log_files(c.root / m))}
    power_off(c, wiped)
    for machine in wiped:
        shutil.rmtree(c.root / machine)
        c.start(machine)

    def read():
        return c("read", "out", "--to", len(saved) // 4, timeout=3).stdout

    has_ended = until(lambda: (c.status() or {}).get("state") == "failed" or len(read()) == len(saved), 60)
    got = read()
    print(f"{len(got) // 4} rounds are read; as saved: {saved.startswith(got)}; {until(c.status)['problems']}")
    sys.exit(int(not has_ended or not saved.startswith(got) or ("--control" in sys.argv and got != saved)))
