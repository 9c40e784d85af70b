#!/usr/bin/env python3
"""docs/promises.md: if all copies of saved rounds "are damaged, erased or away, the rounds are computed again from the logged input, also in a run that has ended".

A plugin crashes in round 3000, so the run fails, with some 3000 rounds saved by the built-in stage before it. One of those, round 100, is then damaged in every copy. Its input is there, and the stage computes it
without fault. Yet it is never computed again: status calls it lost, and `read` stops there. With `stopped` the run is stopped before the crash, and the round comes back.

Recomputation::steer (coordinator/nodes/recomputation.cpp) sets can_rewind to false for any run that has failed, wherever and why ever it failed."""
# Bug: 700
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = r'''#include <tidelock/stage.hpp>
#include <cstdlib>
#include <cstring>
struct Copy : tidelock::Stage {
  explicit Copy(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (step.round == 3000) std::abort();
    std::memcpy(step.ports[0].data, step.inputs[0].data, step.ports[0].size);
  }
  void state(tidelock::State&) override {}
};
TIDELOCK_PLUGIN({.name = "copy", .make = tidelock::make<Copy>})'''

stopped = sys.argv[1:] == ["stopped"]
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["copy.so"]\n' + GRAPH + '[[node]]\nname = "own"\nstage = "copy"\n[[link]]\nfrom = "sum"\nto = "own"\n[[output]]\nname = "side"\nfrom = "own"\n')
    c.cluster(3); r = c("submit", c.graph, "--machines", 3); need(r.returncode == 0, r.stderr)
    data = os.urandom(4000 * F); feed(c, data[:2000 * F], 0); need(until(lambda: c.saved() >= 2000, 60), "not saved")
    need(c("stop").returncode == 0, "stop") if stopped else feed(c, data[2000 * F:], 2000)
    need(until(lambda: (x := c.status()) and x["state"] != "running", 60), "the run did not end")
    time.sleep(2); before = c("read", "out"); need(before.returncode == 0 and len(before.stdout) >= 2000 * F, "read")
    print("the run is", c.status()["state"], "with", len(before.stdout) // F, "rounds saved")
    for m in c.machines:
        for path in log_files(c.root / m, 1):
            if 0 <= (skip := 100 - int(path.stem.split("-")[2])) < path.stat().st_size // (F + 8): flip(path, skip * (F + 8))
    whole = until(lambda: (time.sleep(1), r := c("read", "out", timeout=20))[1].returncode == 0 and r.stdout == before.stdout, 40)
    r = c("read", "out", timeout=20); print(f"read: rc={r.returncode}, {len(r.stdout) // F} rounds", said(r), (c.status() or {}).get("problems"))
    sys.exit(int(not whole))
