#!/usr/bin/env python3
"""A1 and A6: saved rounds can be audited and exported.

A stage crashes in round 1,500, which no saved output needs. It takes four seconds over that, as one does that dumps its
core. The operator sees the run stand, and stops it before the third crash could fail it.
With --control the stage does not crash."""
# Bug: 1928
import os
import subprocess
import sys

from support.lab import Lab, feed, need, ok, runs, said, until

STAGE = """#include <tidelock/stage.hpp>
#include <unistd.h>
struct Fragile : tidelock::Stage {
  explicit Fragile(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round == BAD) sleep(4), std::abort();
    step.ports[0].as<int>()[0] = step.inputs[0].as<int>()[0];
  }
};
TIDELOCK_PLUGIN({.name = "fragile", .make = tidelock::make<Fragile>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["fragile.so"]
defaults = { frame = 4, delay = 200, bound = 600 }
node = [{ name = "dish", stage = "input" }, { name = "bad", stage = "fragile" },
        { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "bad" }, { from = "bad", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    bad = 9999 if "--control" in sys.argv else 1500
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DBAD={bad}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "fragile.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    feed(c, os.urandom(4 * 1520), 0)
    need(until(lambda: c.saved() >= 1520, 60), "not saved")
    ok(c("stop"), "stop")
    need(until(lambda: runs(c) == {"g": "done"}), "the run did not end")
    tries = [c("audit"), c("export", c.root / "archive", "--trust-code")]
    for done in tries:
        print(done.args[1], done.returncode, said(done))
    sys.exit(int(any(done.returncode != 0 for done in tries)))
