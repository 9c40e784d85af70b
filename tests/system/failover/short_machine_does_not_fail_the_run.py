#!/usr/bin/env python3
"""docs/promises.md: "A machine that runs short of memory, processes or descriptors is waited for ... Then the run's nodes go to the other machines." A run is given up only
if it cannot start at all, or for a stage that is at fault.

A sound stage needs 1 GiB of scratch memory, and runs well on one of three machines. That machine restarts with less to give (`ulimit -d`). The node cannot be made there,
three times within a moment, and the whole run fails for good, though either other machine could run it. With `enough` the limit is larger, and the run goes on.
With `snapshot` the stage is `mix`, nothing restarts, and it is the runtime's own memfd_create for a snapshot that gets ENOMEM on that machine.

node_main (linux/host/node_main.cpp) reports every exception as a crash of the stage: std::bad_alloc too, and the runtime's own failure to make shared memory."""
# Bug: 703
# Cases: snapshot
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = r'''#include <tidelock/stage.hpp>
#include <cstring>
struct Roomy : tidelock::Stage {
  std::vector<char> scratch;
  explicit Roomy(const tidelock::Setup&) { scratch.reserve(1 << 30); }
  void step(const tidelock::Step& step) override { std::memcpy(step.ports[0].data, step.inputs[0].data, step.ports[0].size); }
  void state(tidelock::State&) override {}
};
TIDELOCK_PLUGIN({.name = "roomy", .make = tidelock::make<Roomy>})'''
SHIM = r'''#include <errno.h>
#include <stdlib.h>
#include <string.h>
int memfd_create(const char* name, unsigned flags) {
  if (strstr(name, "snapshot") && access(getenv("SHORTAGE"), F_OK) == 0) return errno = ENOMEM, -1;
  return syscall(SYS_memfd_create, name, flags);
}'''

case = (sys.argv[1:] or [""])[0]
with Lab() as c:
    c.cluster(2); shortage = c.root / "shortage"
    if case == "snapshot":
        c.agent("m2", pre=["env", f"LD_PRELOAD={preload(c, SHIM)}", f"SHORTAGE={shortage}"])
        c.graph.write_text(GRAPH.replace("seed = 1 }", 'seed = 1, pages = 40 }\nmachine = "m2"'))
    else:
        c.agent("m2")
        need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "roomy.so"], input=STAGE.encode()).returncode == 0, "c++")
        c.graph.write_text('plugins = ["roomy.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"roomy"\nmachine = "m2"'))
    r = c("submit", c.graph, "--machines", 3, "--synthetic", 1); need(r.returncode == 0, r.stderr)
    need(until(lambda: c.saved() > 2000 and c.healthy(), 60), "not saved")
    if case == "snapshot": shortage.touch()
    else: c.kill("m2"); c.agent("m2", pre=["prlimit", f"--data={(4096 if case == 'enough' else 768) << 20}"])
    time.sleep(10); before = c.saved()
    until(lambda: (x := c.status()) and (x["state"] == "failed" or x["outputs"][0]["saved"] > before + 10000), 70); x = c.status()
    need(c.procs["m2"].poll() is None, "the agent has exited")
    print(f"saved {before} -> {c.saved()}; the run is {x['state']}: {x.get('failure')}; problems: {x['problems']}")
    sys.exit(int(x["state"] == "failed" or c.saved() <= before + 10000))
