#!/usr/bin/env python3
"""docs/promises.md: a saved round "is never lost or changed", and output whose copies are away is computed again.

A stage's bytes depend on its machine. Within its first stretch all seven agents get SIGTERM, and exit 0. Those with the
output come back with empty disks. In the case `sound` the stage is sound, and they stay off.

Right: the run fails, and no read gives other bytes; a sound stage's rounds come back. Seen: every saved round has other
bytes; a sound stage's wait. With --control the run is stopped first."""
# Bug: 2083
# Cases: sound
import shutil
import signal
import subprocess
import sys

from support.lab import Lab, log_files, need, until

STAGE = """#include <unistd.h>
#include <tidelock/stage.hpp>
struct Own : tidelock::Stage {
  explicit Own(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = VALUE; }
};
TIDELOCK_PLUGIN({.name = "own", .make = tidelock::make<Own>})"""
GRAPH = """name = "g"
rate = 1000
plugins = ["own.so"]
node = [{ name = "n", stage = "own" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    value = "step.round" if "sound" in sys.argv else "getppid()"
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DVALUE={value}", "-xc++", "-"]
    need(subprocess.run([*build, "-o", c.root / "own.so"], input=STAGE.encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(7)
    need(c("submit", c.graph, "--machines", 7, "--checkpoint-every", 1000000).returncode == 0, "submit")
    need(until(lambda: c.saved() >= 2000 and c.healthy(), 60), "not healthy")
    saved = c("read", "out").stdout
    need(len(saved) >= 8000, "the first read")
    holders = [m for m in c.machines if log_files(c.root / m)]
    need(len(holders) <= 4, "too many holders")
    if "--control" in sys.argv:
        need(c("stop").returncode == 0, "stop")
        need(until(lambda: any(any(c.root.glob(f"{m}/runs/*/*/*.rec")) for m in c.machines if m not in holders)), "end")
    need(seen := until(c.status), "no status")
    for machine in c.machines:
        c.procs[machine].send_signal(signal.SIGSTOP)  # So that no failover comes between their ends.
    for machine in sorted(c.machines, key=lambda m: m == seen["nodes"][0]["machine"]):
        c.procs[machine].terminate()
        c.procs[machine].send_signal(signal.SIGCONT)
        need(c.procs[machine].wait(30) == 0, "an agent did not end in good order")
    for machine in c.machines:
        if machine in holders and "sound" in sys.argv:
            continue
        if machine in holders:
            shutil.rmtree(c.root / machine)
        c.start(machine)

    def read():
        return c("read", "out", "--to", len(saved) // 4, timeout=3).stdout

    has_ended = until(lambda: (c.status() or {}).get("state") == "failed" or len(read()) == len(saved), 30)
    got = read()
    print(f"{len(got) // 4} rounds are read; as saved: {saved.startswith(got)}; {until(c.status)['problems']}")
    sys.exit(int(not has_ended or not saved.startswith(got) or ("sound" in sys.argv and got != saved)))
