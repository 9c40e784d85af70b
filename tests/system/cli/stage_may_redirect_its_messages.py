#!/usr/bin/env python3
"""A stage is ordinary C++, and may use the C library.

A stage silences a talkative library in the usual way, with freopen() on `stderr`.

Right: `reference` and a cluster give its bytes. Seen: it crashes.
With --control it leaves `stderr` alone."""
# Bug: 2244
# Open: always
import struct
import subprocess
import sys

from support.lab import Lab, need, said, tl

STAGE = """#include <cstdio>
#include <tidelock/stage.hpp>
struct Quiet : tidelock::Stage {
  explicit Quiet(const tidelock::Setup&) {
    if (SILENCES && std::freopen("/dev/null", "w", stderr) == nullptr) std::perror("freopen");
    std::fputs("the banner", stderr);
  }
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = step.round; }
};
TIDELOCK_PLUGIN({.name = "quiet", .make = tidelock::make<Quiet>})"""
GRAPH = """name = "g"
plugins = ["quiet.so"]
node = [{ name = "n", stage = "quiet" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DSILENCES={int('--control' not in sys.argv)}"]
    need(subprocess.run([*build, "-xc++", "-", "-o", c.root / "quiet.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    reference = tl("reference", c.graph, "--rounds", 100, "--output", "out")
    run = tl("run", c.graph, "--dir", c.root / "night", "--rounds", 100)
    read = tl("read", "--dir", c.root / "night", "out")
    print(f"reference exits {reference.returncode}, and run {run.returncode}: {said(run)}")
    sys.exit(int(not reference.stdout == read.stdout == struct.pack("100i", *range(100))))
