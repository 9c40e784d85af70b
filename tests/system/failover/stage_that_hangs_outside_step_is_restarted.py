#!/usr/bin/env python3
"""docs/sick-machines.md: "A node that never finishes its round ... is restarted after 6 s". docs/promises.md still says that it is not restarted.

Each is half right. A stage that sticks once in step() is restarted (argument `step`, which holds). One that sticks once in state(), at a checkpoint, or
while it is being made after a rewind, stops the whole run for ever. `problems` stays empty; only `held_back_by` names the node. A restart would cure it."""
# Bug: 127
# Cases: step
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = r'''#include <tidelock/stage.hpp>
#include <cstring>
#include <unistd.h>
struct Sticky : tidelock::Stage {
  std::string where, flag; std::vector<char> memory;
  void stick(const char* here) { if (where == here && unlink(flag.c_str()) == 0) for (;;) pause(); }  // once, as a rare deadlock would
  explicit Sticky(const tidelock::Setup& s) : where(s.get<std::string>("where")), flag(s.get<std::string>("flag")), memory(16) { stick("make"); }
  void step(const tidelock::Step& step) override { stick("step"); std::memset(step.ports[0].data, 1, step.ports[0].size); }
  void state(tidelock::State& state) override { stick("state"); state(memory); }
};
TIDELOCK_PLUGIN({.name = "sticky", .params = {{"where", tidelock::Kind::text}, {"flag", tidelock::Kind::text}}, .make = tidelock::make<Sticky>})'''

def stays_stuck(where):
    with Lab() as c:
        need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "sticky.so"], input=STAGE.encode()).returncode == 0, "c++")
        flag = c.root / "flag"
        c.graph.write_text(f'name = "g"\nrate = 500\nplugins = ["sticky.so"]\n[defaults]\nframe = 16\n[[node]]\nname = "n"\nstage = "sticky"\n'
                           f'params = {{ where = "{where}", flag = "{flag}" }}\n[[output]]\nname = "out"\nfrom = "n"\n')
        c.cluster(3); r = c("submit", c.graph, "--machines", 3); need(r.returncode == 0, r.stderr); need(until(lambda: c.saved() > 1000), "not saved")
        flag.touch()
        if where == "make": os.kill(c.status()["nodes"][0]["pid"], signal.SIGKILL)
        need(until(lambda: not flag.exists()), "it did not stick"); time.sleep(2); before = c.saved()
        went_on = until(lambda: c.saved() > before, 40); x = c.status()
        print(f"stuck once in {where}: {'went on' if went_on else 'still stuck after 40 s'}; state {x['state']}, problems: {x['problems']}, held back by: {x.get('held_back_by')}")
        return not went_on

sys.exit(int(any([stays_stuck(where) for where in sys.argv[1:] or ["state", "make"]])))
