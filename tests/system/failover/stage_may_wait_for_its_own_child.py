#!/usr/bin/env python3
"""docs/promises.md says when the graph runs and when a run fails, and `reference` gives the bytes that a cluster does.

A stage's constructor runs a helper with popen(), and keeps its exit code. `verify-stage` calls it deterministic.

Right: the cluster saves what `reference` prints. Seen: if the helper exits 0, pclose() gives -1, so other bytes are
saved. If it exits 1, as grep does with no match, the node is killed at every start, for ever, and status blames the
machine's memory. With --control the helper is run with system(), which blocks SIGCHLD."""
# Bug: 1403
import subprocess
import sys

from support.lab import Lab, need, tl, until

STAGE = """#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <tidelock/stage.hpp>
struct Asker : tidelock::Stage {
  explicit Asker(const tidelock::Setup& setup) : answer(ask(setup.get<std::string>("helper").c_str())) {}
  static int ask(const char* command) {
    if (CONTROL) return system(command);
    FILE* helper = popen(command, "r");
    while (fgetc(helper) != EOF) {}
    usleep(500'000);  // So that the helper has always ended.
    return pclose(helper);
  }
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = answer; }
  int answer;
};
TIDELOCK_PLUGIN({.name = "asker", .params = {{"helper", tidelock::Kind::text}}, .make = tidelock::make<Asker>})"""
GRAPH = """name = "exit{code}"
plugins = ["asker.so"]
node = [{{ name = "n", stage = "asker", params = {{ helper = "exit {code}" }} }}]
output = [{{ name = "out", from = "n", frame = 4 }}]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DCONTROL={int('--control' in sys.argv)}", "-xc++"]
    need(subprocess.run([*build, "-", "-o", c.root / "asker.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.cluster(3)
    broken = False
    for code in 0, 1:
        c.graph.write_text(GRAPH.format(code=code))
        right = tl("reference", c.graph, "--rounds", 100, "--output", "out").stdout
        need(len(right) == 400, "reference")
        c("submit", c.graph, "--machines", 3, "--rounds", 100, timeout=15)
        until(lambda: (x := c.status()) and x["state"] in ("done", "failed"), 10)
        status = until(c.status)
        need(status, "status")
        got = c("read", "out", timeout=15).stdout
        print(f"the helper exits {code}: {status['state']}, with {len(got) // 4} rounds of {got[:4].hex()}; "
              f"reference has {right[:4].hex()}; {status['problems']}")
        broken |= got != right
    sys.exit(int(broken))
