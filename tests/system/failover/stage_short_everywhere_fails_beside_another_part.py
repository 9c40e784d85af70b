#!/usr/bin/env python3
"""docs/promises.md: the graph gives up on a stage that "crashes three times running in one round".

813, in a graph with a second part that goes on by itself. The stage throws std::bad_alloc in round 3,000 on every machine, and the run is rewound once a second for ever.
With `one-part` it fails.

Shortages::update (coordinator/nodes/shortages.cpp) forgets the machines whenever plan.cuts changes, and the other part's cut does so at almost every rewind."""
# Bug: 816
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
SECOND = '[[node]]\nname = "hiss"\nstage = "noise"\nparams = { seed = 1 }\n[[output]]\nname = "side"\nfrom = "hiss"\n'
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["copy.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"copy"') + SECOND * ("one-part" not in sys.argv))
    p = c.run("--machines", 3, "--synthetic", 1, "--rounds", 1000000, wait=False)
    until(lambda: p.poll() is not None, 70); x = c.status()
    print("run exits", p.poll(), x["state"], x.get("failure"), x["problems"], [n["restarts"] for n in x["nodes"]]); print([o["saved"] for o in x["outputs"]])
    sys.exit(int(p.poll() is None))
