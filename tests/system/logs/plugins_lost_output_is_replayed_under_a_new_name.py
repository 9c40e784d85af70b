#!/usr/bin/env python3
"""docs/promises.md: a plugin's saved output is never made again in place, and status gives the replay that makes it.

A recording with --retain has a sound plugin, and a pin that trimming has passed. Every copy of its output is erased
while it runs.

Right: the output waits until the operator seals it, and then goes on. Its old rounds are named as lost, and the
commands that status prints give their bytes under new names."""
# Bug: 1400, 1460, 1663
import os
import re
import subprocess
import sys
import time

from support.lab import F, Lab, feed, log_files, need, power_off, status, until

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

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "sound.so"]
    need(subprocess.run(build, input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    options = ["--rate", 2000, "--checkpoint-every", 500, "--retain", 6000, "--machines", 3]
    need(c("submit", c.graph, *options).returncode == 0, "submit")
    feed(c, os.urandom(4000 * F), 0)
    need(until(lambda: c.saved() >= 4000), "not saved")
    need(c("pin", "--from", 1700, "--to", 2600).returncode == 0, "pin")
    for first in range(4000, 12000, 1000):  # By steps, so that it takes the checkpoints that trimming needs.
        feed(c, os.urandom(1000 * F), first)
        need(until(lambda: c.saved() >= first + 1000), "not saved")
        time.sleep(.5)
    need(until(lambda: (x := c.healthy()) and x["inputs"][0]["first"] > 4000, 60), "not trimmed")
    first = c.status()["outputs"][0]["first"]
    saved = c("read", "out", "--from", first, "--to", 12000).stdout
    pinned = c("read", "out", "--from", 1700, "--to", 2600).stdout
    need(len(saved) == 4 * (12000 - first) and len(pinned) == 3600, "read")

    power_off(c, c.machines)
    for machine in c.machines:
        for file in log_files(c.root / machine, 1):
            file.unlink()
        c.start(machine)

    def problems():
        return "\n".join((c.status() or {}).get("problems", []))

    assert until(lambda: "output out is closed" in problems()), problems()
    assert c("seal", "--output", "out", "--accept-loss").returncode == 0
    feed(c, os.urandom(1000 * F), 12000)
    assert until(lambda: c.saved() >= 13000), problems()
    assert until(lambda: "has lost every copy" in problems()), problems()
    print(problems())
    lost = c("read", "out", "--from", 11000, "--to", 12000)
    assert lost.returncode == 1 and not lost.stdout
    made = {}
    for command in re.findall("`tidelock (replay .*?)`", problems()):
        words = command.split()
        done = c(*words)
        assert done.returncode == 0, done.stderr
        output = status(c, words[-1])["outputs"][0]
        begin = max(output["first"], int(words[words.index("--from") + 1]) if "--from" in words else 0)
        again = c("read", "out", "--run", words[-1], "--from", begin).stdout
        made |= {begin + at // 4: again[at:at + 4] for at in range(0, len(again), 4)}
    assert b"".join(made[round] for round in range(1700, 2600)) == pinned
    begin = min(round for round in made if round > 4000)
    assert begin < 11000 and b"".join(made[round] for round in range(begin, 12000)) == saved[4 * (begin - first):]
    sys.exit(0)
