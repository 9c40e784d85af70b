#!/usr/bin/env python3
"""docs/promises.md: the graph gives up on a stage that "crashes three times running in one round".

816, but the graph's other part is behind, and is fed slowly. The stage throws std::bad_alloc in round 3,000 on every machine, and the whole run is rewound once a second
until the other part has got that far too, which here would take ten minutes. With `quiet` the other part is not fed, and the run fails.

Shortages::update (coordinator/nodes/shortages.cpp) forgets the machines whenever the hindmost cut changes, but that need not be the cut of the node that is short."""
# Bug: 938
# Cases: quiet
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
SECOND = '[[node]]\nname = "slow"\nstage = "input"\n[[output]]\nname = "side"\nfrom = "slow"\n'
with Lab() as c:
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text('plugins = ["copy.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"copy"') + SECOND)
    p = c.run("--machines", 3, "--rounds", 1000000); sender = c.start("feed", [T, "feed", *c.at, "slow"], stdin=sp.PIPE, bufsize=0)
    def trickle():
        with contextlib.suppress(OSError):
            while "quiet" not in sys.argv: sender.stdin.write(bytes(F)); time.sleep(.2)
    threading.Thread(target=trickle, daemon=True).start(); feed(c, bytes(4000 * F), 0)
    until(lambda: (c.status() or {}).get("state") == "failed", 200); need(x := until(c.status), "status")
    if x["state"] == "failed": c("stop"); until(lambda: p.poll() is not None, 60)  # It logs its feeds until then.
    print("run exits", p.poll(), x["state"], x["problems"], "rewinds:", x["rewinds"], "saved:", [o["saved"] for o in x["outputs"]])
    sys.exit(int(p.poll() != 1))
