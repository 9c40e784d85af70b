#!/usr/bin/env python3
"""Promise 2: "If every copy is gone, the rounds are computed again from the logged input", and the graph goes on.

A recording with --retain has a sound plugin, and a pin that trimming has passed. Every copy of its output is erased.

Right: the retained rounds come back, and new ones are saved. Seen: the graph stands for good at the end of the pin.
With --control there is no pin."""
# Bug: 1663
import os
import subprocess
import sys
import time

from support.lab import F, Lab, feed, log_files, need, power_off, until

STAGE = """#include <tidelock/stage.hpp>
struct Sound : tidelock::Stage {
  explicit Sound(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = step.inputs[0].as<int>()[0]; }
};
TIDELOCK_PLUGIN({.name = "sound", .make = tidelock::make<Sound>})"""
GRAPH = f"""name = "g"
plugins = ["sound.so"]
node = [{{ name = "dish", stage = "input" }}, {{ name = "n", stage = "sound" }}]
link = [{{ from = "dish", to = "n", frame = {F} }}]
output = [{{ name = "out", from = "n", frame = 4 }}]
"""
span = ["--from", 11000, "--to", 12000]

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "sound.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    options = ["--rate", 2000, "--checkpoint-every", 500, "--retain", 6000, "--machines", 3]
    need(c("submit", c.graph, *options).returncode == 0, "submit")
    feed(c, os.urandom(4000 * F), 0)
    need(until(lambda: c.saved() >= 4000), "not saved")
    need("--control" in sys.argv or c("pin", "--from", 1700, "--to", 2600).returncode == 0, "pin")
    for first in range(4000, 12000, 1000):  # By steps, so that it takes the checkpoints that trimming needs.
        feed(c, os.urandom(1000 * F), first)
        need(until(lambda: c.saved() >= first + 1000), "not saved")
        time.sleep(.5)
    need(until(lambda: (x := c.healthy()) and x["inputs"][0]["first"] > 4000, 60), "not trimmed")
    saved = c("read", "out", *span).stdout
    need(len(saved) == 4000, "read")

    power_off(c, c.machines)
    for machine in c.machines:
        for file in log_files(c.root / machine, 1):
            file.unlink()
        c.start(machine)
    feed(c, os.urandom(1000 * F), 12000)
    goes_on = until(lambda: c("read", "out", *span, timeout=10).stdout == saved and c.saved() >= 13000, 40)
    seen = until(c.status)
    print(f"saved {seen['outputs'][0]['saved']}, no copy of {seen['outputs'][0]['no_copy']}; {seen['held_back_by']}")
    sys.exit(int(not goes_on))
