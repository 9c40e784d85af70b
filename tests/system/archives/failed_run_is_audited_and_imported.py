#!/usr/bin/env python3
"""Saved rounds can be audited, and so can their archive, which can be imported too.

A stage before the output's node crashes in round 3,500, on which no saved round depends. With --control it does not."""
# Bug: 1270
import os
import subprocess
import sys

from support.lab import Lab, feed, need, said, tl, until

STAGE = """#include <tidelock/stage.hpp>
struct Fragile : tidelock::Stage {
  explicit Fragile(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round == BAD) std::abort();
    step.ports[0].as<int>()[0] = step.inputs[0].as<int>()[0];
  }
};
TIDELOCK_PLUGIN({.name = "fragile", .make = tidelock::make<Fragile>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["fragile.so"]
defaults = { frame = 4 }
node = [{ name = "dish", stage = "input" }, { name = "bad", stage = "fragile" },
        { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "bad" }, { from = "bad", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    crashes = "--control" not in sys.argv
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DBAD={3500 if crashes else 9999}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "fragile.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, os.urandom(4 * 4000), 0)
    need(until(lambda: c.saved() >= 3400 and (not crashes or until(c.status)["state"] == "failed"), 60), "the run")
    need(c("export", c.root / "archive").returncode == 0, "export")
    tries = [c("audit", "--to", 3200), tl("audit", c.root / "archive"), c("import", c.root / "archive", "--name", "i")]
    for done in tries:
        print(done.returncode, said(done))
    sys.exit(int(any(done.returncode != 0 for done in tries)))
