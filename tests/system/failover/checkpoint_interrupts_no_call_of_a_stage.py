#!/usr/bin/env python3
"""Promise 1, and `reference` gives the bytes that a cluster does.

A stage with 4 MiB of state has a child work each round out, and waits for the answer with poll(), with no time limit.
It handles no signal, so it does not expect EINTR.

Right: the cluster saves what `reference` prints. Seen: the end of each copy that saves a checkpoint interrupts poll(),
so other bytes are saved, and the run is done with a clean status. With --control the state is 1 MiB.
"""
# Bug: 2200
import subprocess
import sys

from support.lab import Lab, need, tl, until

ROUNDS = 100
STAGE = """#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>
#include <tidelock/stage.hpp>
struct Parent : tidelock::Stage {
  explicit Parent(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    int ends[2];
    if (pipe(ends) != 0) abort();
    const pid_t child = fork();
    int answer = child == 0 ? 1 + step.round : 0;
    if (child == 0) usleep(30'000), _exit(write(ends[1], &answer, 4) != 4);
    pollfd wanted{ends[0], POLLIN, 0};
    if (poll(&wanted, 1, -1) > 0 && read(ends[0], &answer, 4) != 4) abort();
    waitpid(child, nullptr, 0);
    close(ends[0]), close(ends[1]);
    step.ports[0].as<int>()[0] = answer;
  }
  void state(tidelock::State& state) override { state(table); }
  std::vector<char> table = std::vector<char>(MIB << 20);
};
TIDELOCK_PLUGIN({.name = "parent", .make = tidelock::make<Parent>})"""
GRAPH = """name = "g"
plugins = ["parent.so"]
node = [{ name = "n", stage = "parent" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""

with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DMIB={1 if '--control' in sys.argv else 4}"]
    made = subprocess.run([*build, "-xc++", "-", "-o", c.root / "parent.so"], input=STAGE.encode())
    need(made.returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    right = tl("reference", c.graph, "--rounds", ROUNDS, "--output", "out").stdout
    need(len(right) == 4 * ROUNDS, "reference")
    need(tl("verify-stage", c.graph, "--rounds", 20).returncode == 0, "verify-stage")
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rounds", ROUNDS, "--rate", 40).returncode == 0, "submit")
    got = c("read", "out", "--follow", "--to", ROUNDS)
    wrong = [at // 4 for at in range(0, len(right), 4) if got.stdout[at:at + 4] != right[at:at + 4]]
    seen = until(c.status)
    print(f"read exits {got.returncode}; {len(wrong)} rounds differ: {wrong[:5]}; {seen['state']}, {seen['problems']}")
    sys.exit(int(bool(wrong)))
