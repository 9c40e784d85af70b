#!/usr/bin/env python3
"""A stage crashes in a round that no saved output needs. No re-run of those rounds, nor any re-run of that, gets there.
With `aside`, no output depends on that stage at all."""
# Bug: 1270
# Cases: aside
import os
import subprocess
import sys

from support.lab import Lab, feed, need, said, tl, until

STAGE = """#include <tidelock/stage.hpp>
struct Fragile : tidelock::Stage {
  explicit Fragile(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round == 1500) std::abort();
    for (const auto& port : step.ports) port.as<int>()[0] = step.inputs[0].as<int>()[0];
  }
};
TIDELOCK_PLUGIN({.name = "fragile", .ports = {0, 1}, .make = tidelock::make<Fragile>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["fragile.so"]
defaults = { frame = 4, delay = 200, bound = 600 }
node = [{ name = "dish", stage = "input" }, { name = "bad", stage = "fragile" },
        { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "bad" }, { from = "LAST", to = "sum" }]
output = [{ name = "out", from = "sum" }]
"""

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "fragile.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH.replace("LAST", "dish" if "aside" in sys.argv else "bad"))
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--checkpoint-every", 500).returncode == 0, "submit")
    feed(c, os.urandom(4 * 3000), 0)
    need(until(lambda: (c.status() or {}).get("state") == "failed", 60), "the run did not fail")
    print("saved:", c.saved())
    first, second = c.root / "first", c.root / "second"
    tries = [c("audit"), c("replay", "--to", c.saved(), "--name", "again"), c("audit", "--run", "again"),
             c("export", first, "--trust-code"), tl("audit", first), c("import", first, "--name", "copy"),
             c("audit", "--run", "copy"), c("export", second, "--run", "copy", "--from", 1100, "--trust-code"),
             tl("audit", second)]
    for done in tries:
        print(done.args[1], done.returncode, said(done))
    sys.exit(int(any(done.returncode != 0 for done in tries)))
