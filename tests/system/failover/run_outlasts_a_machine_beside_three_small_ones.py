#!/usr/bin/env python3
"""B12: killing a machine costs only time. docs/limits.md: the nodes of one that is short of memory go to the others.

A stage takes 3 GiB of scratch memory. It runs on m0, which dies. Three of the other machines allow a process 2 GiB,
and two are idle and sound.

Right: it goes on. Seen: the run fails, and no sound machine has been tried. With --control only two are small."""
# Bug: 2015
import subprocess
import sys

from support.lab import Lab, need, ok, until

MACHINES = 6
STAGE = """#include <tidelock/stage.hpp>
struct Large : tidelock::Stage {
  explicit Large(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = scratch[0] = 1; }
  std::unique_ptr<char[]> scratch{new char[3UL << 30]};  // The test touches one page of it.
};
TIDELOCK_PLUGIN({.name = "large", .make = tidelock::make<Large>})"""
GRAPH = """name = "g"
plugins = ["large.so"]
node = [{ name = "n", stage = "large" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "large.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(0)
    small = 2 if "--control" in sys.argv else 3
    for i in range(MACHINES):
        c.agent(f"m{i}", pre=["prlimit", f"--data={2 << 30}"] if 0 < i <= small else [])
        need(until(lambda: (x := c.status()) and len(x["machines"]) > i), "no agent")
    ok(c("submit", c.graph, "--machines", MACHINES, "--rate", 1000), "submit")
    need(until(lambda: c.saved() > 1000, 60), "the run did not start")
    c.kill("m0")
    end = until(c.saved) + 3000
    until(lambda: (c.status() or {}).get("state") == "failed" or c.saved() > end, 180)
    print("the run is", until(c.status)["state"])
    sys.exit(int(until(c.saved) <= end))
