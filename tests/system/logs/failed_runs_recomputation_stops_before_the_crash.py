#!/usr/bin/env python3
"""docs/promises.md: if all copies of saved rounds "are damaged, erased or away, the rounds are computed again from the logged input, also in a run that has ended".

700 again, in a graph of two parts. One has saved 300,000 rounds when a stage of the other crashes in its round 3,000, and the run fails. A late round of the first part's output
is then damaged in every copy. It is never computed again, though nothing that it depends on is at fault. With `stopped` the run is stopped before the crash, and it comes back.

The replay takes every node up to one owed_end (Plan::last_round), so the faulty one crashes again first, and Recomputation::note_failed_replay gives up all outputs."""
# Bug: 810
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
SECOND = '[[node]]\nname = "other"\nstage = "input"\n[[node]]\nname = "faulty"\nstage = "copy"\n[[link]]\nfrom = "other"\nto = "faulty"\n[[output]]\nname = "side"\nfrom = "faulty"\n'

N, stopped = 300000, "stopped" in sys.argv; hit = 100 if "early" in sys.argv else N - 100
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["copy.so"]\n' + GRAPH + SECOND)
    c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--rate", "max"); need(r.returncode == 0, r.stderr)
    feed(c, os.urandom(N * F), 0); need(c("feed", "other", input=bytes(2000 * F)).returncode == 0, "feed"); need(until(lambda: c.saved() >= N, 60), "not saved")
    need(c("stop").returncode == 0, "stop") if stopped else c("feed", "other", "--from", 2000, input=bytes(2000 * F))
    need(until(lambda: (x := c.status()) and x["state"] != "running", 60), "the run did not end")
    time.sleep(2); before = c("read", "out"); need(before.returncode == 0 and len(before.stdout) >= N * F, "read")
    print("the run is", c.status()["state"], "with", len(before.stdout) // F, "rounds saved")
    for m in c.machines:
        for path in log_files(c.root / m, 2):
            if 0 <= (skip := hit - int(path.stem.split("-")[2])) < path.stat().st_size // (F + 8): flip(path, skip * (F + 8))
    whole = until(lambda: (time.sleep(1), r := c("read", "out", timeout=20))[1].returncode == 0 and r.stdout == before.stdout, 40)
    r = c("read", "out", timeout=20); print(f"read: rc={r.returncode}, {len(r.stdout) // F} rounds", said(r), (c.status() or {}).get("problems"))
    sys.exit(int(not whole))
