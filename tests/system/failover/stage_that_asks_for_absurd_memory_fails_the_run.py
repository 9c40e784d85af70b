#!/usr/bin/env python3
"""docs/promises.md: the graph gives up on a stage that "crashes three times running in one round". INTERFACE.md: every command ends.

A stage with a bug asks for an exabyte in round 3,000, and so throws std::bad_alloc there on every machine. The run never fails: it is rewound once a second for ever,
status blames one sound machine after another, and `tidelock run --rounds 5000` never exits.

is_shortage (linux/host/node_main.cpp) takes every bad_alloc for the machine's, and Shortages::update starts afresh once every machine has been shunned for the same round."""
# Bug: 813
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = r'''#include <tidelock/stage.hpp>
#include <cstring>
struct Copy : tidelock::Stage {
  std::vector<char> scratch;
  explicit Copy(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round == 3000) scratch.reserve(std::size_t{1} << 60);  // as from a length that was never checked
    std::memcpy(step.ports[0].data, step.inputs[0].data, step.ports[0].size);
  }
  void state(tidelock::State&) override {}
};
TIDELOCK_PLUGIN({.name = "copy", .make = tidelock::make<Copy>})'''
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["copy.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"copy"'))
    p = c.run("--machines", 3, "--synthetic", 1, "--rounds", 5000, wait=False)
    until(lambda: p.poll() is not None, 60); x = c.status()
    print("run exits", p.poll(), x["state"], x.get("failure"), x["problems"], [n["restarts"] for n in x["nodes"]]); print((c.root / "run.log").read_text()[-600:])
    sys.exit(int(p.poll() is None))
