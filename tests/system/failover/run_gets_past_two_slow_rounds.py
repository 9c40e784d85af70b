#!/usr/bin/env python3
"""docs/sick-machines.md: a node that does not finish its round "is restarted after 6 s ... The next process gets four times as long. If the
third also hangs in that round, the run fails." So a slow round either gets its time, or fails the run.

A sound, deterministic stage takes 8 s in each of rounds 1000 and 1001, as at the end of a scan, and microseconds otherwise. With no fault at
all the run never passes them, never fails, and rewinds for ever.

With `moved`, the node's agent is also restarted after each hang, so the patience that it has earned must outlast its agent."""
# Bug: 192
# Cases: moved
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    (c.root / "p.cpp").write_text('''#include <tidelock/stage.hpp>
#include <cstring>
#include <thread>
struct P : tidelock::Stage { P(const tidelock::Setup&) {}
  void step(const tidelock::Step& s) override {
    if (s.round == 1000 || s.round == 1001) std::this_thread::sleep_for(std::chrono::seconds(8));
    std::memset(s.ports[0].data, 0, s.ports[0].size); } };
TIDELOCK_PLUGIN({.name = "p", .make = tidelock::make<P>})''')
    need(sp.run(["g++", "-std=c++20", "-shared", "-fPIC", "-I", Path(T).parents[1] / "include", c.root / "p.cpp", "-o", c.root / "p.so"]).returncode == 0, "g++")
    c.graph.write_text('plugins = ["p.so"]\n' + GRAPH.replace('"mix"', '"p"').replace("params = { seed = 1 }", "")); c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rounds", 2000).returncode == 0, "submit")
    seen = dict.fromkeys(c.machines, 0)
    def restart_after_a_hang():
        for m in c.machines:
            hangs = (c.root / f"{m}.log").read_text().count("did not finish the round")
            if hangs > seen[m]: seen[m] = hangs; time.sleep(2); c.kill(m); c.agent(m)
    until(lambda: time.sleep(1) or ("moved" in sys.argv and restart_after_a_hang()) or ((x := c.status()) and x["state"] != "running"), 100)
    x = c.status(); print(f"after up to 100 s: {x['state']}, saved {x['outputs'][0]['saved']} of 2000, {x['rewinds']} rewinds; problems: {x['problems']}")
    for m in c.machines: print(*[line + "\n" for line in (c.root / f"{m}.log").read_text().splitlines() if "died" in line], sep="", end="")
    sys.exit(int(x["state"] != "done"))
