#!/usr/bin/env python3
"""checker/promises/PROMISES.md, B15: other data may be recomputed, so the system carries on without it instead of waiting.

Every copy of an output's first rounds is lost, and they are computed again. Meanwhile no new round is, though its input and the latest checkpoint are there.
The stage after it is slow for as long as a file exists, and then only in its first rounds, so that the replay lasts."""
# Bug: 795
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = """#include <cstring>
#include <unistd.h>
#include <tidelock/stage.hpp>
struct Slow : tidelock::Stage {
  explicit Slow(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round < 1000 && access("%s", F_OK) == 0) usleep(200000);
    for (const auto& port : step.ports) std::memcpy(port.data, step.inputs[0].data, port.size);
  }
};
TIDELOCK_PLUGIN({.name = "slow", .inputs = {1, 1}, .ports = {1}, .make = tidelock::make<Slow>})
"""
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "slow.so"], input=(STAGE % (c.root / "slow")).encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["slow.so"]\n' + GRAPH + '[[node]]\nname = "own"\nstage = "slow"\n[[link]]\nfrom = "sum"\nto = "own"\n[[output]]\nname = "side"\nfrom = "own"\n')
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", 2000).returncode == 0, "submit"); feed(c, os.urandom(2000 * F), 0)
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "not done")
    power_off(c, c.machines); (c.root / "slow").touch()
    for m in c.machines:
        for file in log_files(c.root / m, 1): file.unlink()
        c.start(m)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "resume")
    need(until(lambda: (x := c.status()) and any("again" in problem for problem in x["problems"]), 60), "it is not computed again"); time.sleep(5)
    feed(c, os.urandom(1000 * F), 2000); moved = until(lambda: c.saved() >= 3000, 10)
    print("saved:", c.saved(), (c.status() or {}).get("problems")); sys.exit(int(not moved))
