#!/usr/bin/env python3
"""A pin by UTC keeps other rounds than those of that time, and the transient is trimmed. C10, S11; docs/audits.md: in a correlator a time goes by its start.

A correlator has a stage of the user's own before each filter bank, which blanks the samples from `start` on in each frame: --voltage-stage 'blank:start=60'.
The run has --retain. `pin --from TIME --to TIME` exits 0, and `read --from TIME --to TIME` exits 0 with nothing: both count from 1970-01-01T00:01:00.
The rounds of that time are deleted. With PARAM=first, the same stage with another name for its parameter, they are kept and read.

Cause: start_time_of (src/graph/graph.cpp) takes the first integer named `start` of any node, whatever the stage means by it, and not the graph's own."""
# Bug: 721
import sys
sys.dont_write_bytecode = True
from support.lab import *

PARAM = os.environ.get("PARAM", "start")
STAGE = '''#include <algorithm>
#include <tidelock/stage.hpp>
struct Blank : tidelock::Stage {
  explicit Blank(const tidelock::Setup& setup) : kept(2 * setup.get("PARAM")) {}
  void step(const tidelock::Step& step) override {
    std::fill_n(step.ports[0].data, step.ports[0].size, std::byte{0});
    std::copy_n(step.inputs[0].data, kept, step.ports[0].data);
  }
  std::size_t kept;
};
TIDELOCK_PLUGIN({.name = "blank", .params = {{"PARAM"}}, .make = tidelock::make<Blank>})
'''.replace("PARAM", PARAM)

with Lab() as c:
    (c.root / "blank.cpp").write_text(STAGE)
    ok(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", c.root / "blank.cpp", "-o", c.root / "blank.so"], capture_output=True), "c++")
    design(c.graph, "--inputs", 2, "--radius", 20, "--bandwidth", 128e3, "--channels", 4, "--integration", 128,
           "--plugin", c.root / "blank.so", "--voltage-stage", f"blank:{PARAM}=60")  # 2,000 rounds a second.
    c.run("--rate", "max", "--retain", 4000)
    span = ["--from", START[:-1] + "1", "--to", START[:-1] + "2"]
    pin = c("pin", *span); print(f"pin exited {pin.returncode}: {pin.stderr.decode().strip()}")
    if pin.returncode == 2: sys.exit(0)
    for name in ("ant0", "ant1"): c.start(name, [T, "feed", *c.at, name], stdin=sp.PIPE)
    def feed_more():
        for name in ("ant0", "ant1"): c.procs[name].stdin.write(b"\x01\x02" * 64 * 1024); c.procs[name].stdin.flush()
        return all(feed["first"] > 4000 for feed in c.status()["inputs"])
    need(until(feed_more, 60), "nothing was trimmed")
    by_time, by_round = c("read", "--feed", "ant0", *span), c("read", "--feed", "ant0", "--from", 2000, "--to", 4000)
    for how, done in ("time", by_time), ("round", by_round):
        print(f"read by {how} exited {done.returncode} with {len(done.stdout) // 128} rounds of 2000 {done.stderr.decode().strip()}")
    sys.exit(int(len(by_time.stdout) != 2000 * 128 or by_round.stdout != by_time.stdout))
