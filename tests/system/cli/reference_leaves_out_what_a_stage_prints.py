#!/usr/bin/env python3
"""D4: `reference` gives the bytes that a cluster does. A stage that logs a line with printf now and then saves the right frames in a cluster.
`tidelock reference` exits 0 with those lines among the frames, so every later frame is out of place. With STREAM=stderr the two agree.

Cause: print_output (src/cli/graph/reference.cpp) writes the frames to the standard output that the stages share with it."""
# Bug: 727
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = '''#include <algorithm>
#include <cstdio>
#include <tidelock/stage.hpp>
struct Count : tidelock::Stage {
  explicit Count(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round % 100 == 50) std::fprintf(STREAM, "at round %lu\\n", step.round);
    std::ranges::fill(step.ports[0].as<std::uint64_t>(), step.round);
  }
};
TIDELOCK_PLUGIN({.name = "count", .make = tidelock::make<Count>})
'''.replace("STREAM", os.environ.get("STREAM", "stdout"))

with Lab() as c:
    (c.root / "count.cpp").write_text(STAGE)
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", c.root / "count.cpp", "-o", c.root / "count.so"]).returncode == 0, "c++")
    c.graph.write_text('name = "g"\nrate = 2000\nplugins = ["count.so"]\n[[node]]\nname = "a"\nstage = "count"\n[[output]]\nname = "out"\nfrom = "a"\nframe = 64\n')
    done = tl("run", c.graph, "--dir", c.root / "night", "--rounds", 1000); need(done.returncode == 0, done.stderr)
    saved, reference = tl("read", "--dir", c.root / "night", "out").stdout, tl("reference", c.graph, "--rounds", 1000, "--output", "out")
    print(f"the cluster saved {len(saved)} bytes; reference exited {reference.returncode} with {len(reference.stdout)}")
    sys.exit(int(reference.returncode == 0 and reference.stdout != saved))
