#!/usr/bin/env python3
"""docs/limits.md: the nodes of a machine that is short of memory go to the others. docs/promises.md: a run fails for a
shortage only if the graph cannot start at all.

A stage takes 3 GiB of scratch memory. Of nine machines, five allow a process 2 GiB. The other four are idle and sound.

Right: it runs. Seen: it fails, after three placements. With --control only two are small."""
# Bug: 1906
import subprocess
import sys

from support.lab import Lab, need, said, until

MACHINES = 9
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
    small = 2 if "--control" in sys.argv else 5
    for i in range(MACHINES):
        c.agent(f"m{i}", pre=["prlimit", f"--data={2 << 30}"] if i < small else [])
        need(until((c.root / f"m{i}" / "label").exists), "no agent")
    submitted = c("submit", c.graph, "--machines", MACHINES, "--rate", 1000)
    until(lambda: (c.status() or {}).get("state") == "failed" or c.saved() > 1000, 90)
    print(f"submit exits {submitted.returncode}: {said(submitted)}; the run is {until(c.status)['state']}")
    sys.exit(int(c.saved() <= 1000))
