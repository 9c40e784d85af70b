#!/usr/bin/env python3
"""docs/limits.md: a stage that loops for ever is restarted after six seconds or more, "and so is a process that is
stopped by a signal". docs/promises.md: "A failure stays where it struck."

A debugger attaches to a node, as `gdb -p` does, and stays at its prompt. The node is stuck in a round, or with
`between` it is between two. It must be replaced, and its machine stay up. With --control it gets a plain SIGSTOP."""
# Bug: 1404
import ctypes
import os
import signal
import subprocess
import sys
import time

from support.lab import Lab, feed, need, until

STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Sticky : tidelock::Stage {
  explicit Sticky(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    if (unlink(FLAG) == 0) for (;;) pause();
    step.ports[0].as<int>()[0] = step.round;
  }
};
TIDELOCK_PLUGIN({.name = "sticky", .make = tidelock::make<Sticky>})"""
GRAPH = """name = "g"
plugins = ["sticky.so"]
defaults = { frame = 4 }
node = [{ name = "n", stage = "sticky", machine = "m1" }, { name = "dish", stage = "input" }]
link = [{ from = "dish", to = "n" }]
output = [{ name = "out", from = "n" }]
"""
PTRACE_ATTACH = 16

if sys.argv[1:2] == ["attach"]:
    print(ctypes.CDLL(None).ptrace(PTRACE_ATTACH, int(sys.argv[2]), None, None), flush=True)
    signal.pause()


def holds(is_stuck):
    with Lab() as c:
        flag = c.root / "flag"
        build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f'-DFLAG="{flag}"', "-xc++", "-"]
        need(subprocess.run([*build, "-o", c.root / "sticky.so"], input=STAGE.encode()).returncode == 0, "c++")
        c.graph.write_text(GRAPH)
        c.cluster(3)
        need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
        feed(c, bytes(400), 0)
        need(until(lambda: c.saved() >= 132 and c.healthy()), "the run did not start")
        if is_stuck:
            flag.touch()
            feed(c, bytes(400), 100)
            need(until(lambda: not flag.exists()), "it did not stick")
        time.sleep(0.5)
        pid = until(c.status)["nodes"][0]["pid"]
        need(pid, "the node has no process")
        if "--control" in sys.argv:
            os.kill(pid, signal.SIGSTOP)
        else:
            debugger = c.start("debugger", [sys.executable, "-B", __file__, "attach", pid], stdout=subprocess.PIPE)
            if debugger.stdout.readline() != b"0\n":
                sys.exit(77)
        feed(c, bytes(800), 100)
        is_well = until(lambda: c.saved() >= 300 and c.healthy(), 30)
        x = c.status() or {}
        print(f"{'in a round' if is_stuck else 'between rounds'}: {c.saved()} rounds are saved; {x.get('problems')}")
        c.kill("debugger")
        return is_well


sys.exit(int(not holds("between" not in sys.argv)))
