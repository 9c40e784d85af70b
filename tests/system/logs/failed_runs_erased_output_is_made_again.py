#!/usr/bin/env python3
"""Promise (S2, B3): if every copy of some output is damaged, erased or away, it is computed again from the logged input, "also in a run that has ended". Of a run that
has failed, "what was saved can still be read".

A plugin crashes in round 5,000, so the run fails, with some 5,000 rounds saved by the built-in stage before it. Later every copy of output round 100 decays. The input is whole, and the stage is
sound up to 5,000, but the round is never made again: `read` and `export` exit 1 for good. With `done` the run ended at round 4,000 instead, and the round comes back.

Recomputation::steer (coordinator/nodes/recomputation.cpp) makes nothing again for a run that has failed, however early the rounds are."""
# Bug: 751
# Cases: done
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = """#include <tidelock/stage.hpp>
#include <cstdlib>
struct Total : tidelock::Stage {
  explicit Total(const tidelock::Setup& setup) : total(setup.port_bytes[0] / 4) {}
  void step(const tidelock::Step& step) override {
    if (step.round == 5000) std::abort();
    const auto in = step.inputs[0].as<std::uint32_t>();
    const auto out = step.ports[0].as<std::uint32_t>();
    for (std::size_t i = 0; i < in.size(); ++i) out[i] = total[i] += in[i];
  }
  void state(tidelock::State& state) override { state(total); }
  std::vector<std::uint32_t> total;
};
TIDELOCK_PLUGIN({.name = "total", .inputs = {1, 1}, .ports = {1, 1}, .make = tidelock::make<Total>})
"""
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "total.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["total.so"]\n' + GRAPH + '[[node]]\nname = "own"\nstage = "total"\n[[link]]\nfrom = "sum"\nto = "own"\n[[output]]\nname = "side"\nfrom = "own"\n')
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, *["--rounds", 4000] * ("done" in sys.argv)).returncode == 0, "submit"); feed(c, os.urandom(6000 * F), 0)
    need(until(lambda: (x := c.healthy()) and x["state"] in ("failed", "done"), 60), "it did not end"); time.sleep(2)
    saved = c("read", "out", "--to", 3000).stdout; need(len(saved) == 3000 * F, "not saved")
    for m in c.machines: flip(log_files(c.root / m, 1)[0], 100 * (F + 8) + 50)
    ok = until(lambda: c("read", "out", "--to", 3000, timeout=20).stdout == saved or time.sleep(1), 40)
    print("state:", c.status()["state"], "problems:", c.status()["problems"])
    sys.exit(int(not ok))
