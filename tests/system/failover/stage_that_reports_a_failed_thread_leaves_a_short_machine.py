#!/usr/bin/env python3
"""docs/limits.md: the nodes of a machine that runs short of processes go to the others, and the run does not fail.

A sound stage starts 32 threads with pthread_create(), and throws std::runtime_error if one cannot start. Its machine,
one of four, is left room for 16 more processes, and the node is killed.

Right: the node goes to another machine. Seen: the run fails at once, since the node "crashed 3 times".
With --control the stage aborts instead of throwing."""
# Bug: 2201
import os
import random
import subprocess
import sys

from support.lab import Lab, T, need, until

USERS = random.randrange(50000, 60000)  # No limit on processes binds root.
STAGE = """#include <pthread.h>
#include <unistd.h>
#include <stdexcept>
#include <tidelock/stage.hpp>
struct Pool : tidelock::Stage {
  explicit Pool(const tidelock::Setup&) {
    pthread_t threads[32];
    for (pthread_t& thread : threads)
      if (pthread_create(&thread, nullptr, [](void* none) { return pause(), none; }, nullptr) != 0) GIVE_UP;
  }
  void step(const tidelock::Step& step) override { step.ports[0].as<int>()[0] = step.round; }
};
TIDELOCK_PLUGIN({.name = "pool", .make = tidelock::make<Pool>})"""
GIVE_UP = "abort()" if "--control" in sys.argv else 'throw std::runtime_error("cannot start a worker")'
GRAPH = """name = "g"
plugins = ["pool.so"]
node = [{ name = "n", stage = "pool" }]
output = [{ name = "out", from = "n", frame = 4 }]
"""


def as_user_of(machine):
    user = USERS + int(machine[1:])
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


if subprocess.run([*as_user_of("m0"), T, "--help"], capture_output=True).returncode != 0:
    sys.exit(77)
with Lab() as c:
    build = ["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", c.root / "pool.so"]
    need(subprocess.run(build, input=STAGE.replace("GIVE_UP", GIVE_UP).encode()).returncode == 0, "c++")
    c.graph.write_text(GRAPH)
    c.cluster(0)
    c.root.chmod(0o755)
    for i in range(4):
        name = f"m{i}"
        key = c.root / f"key{i}"
        key.write_bytes((c.root / "key").read_bytes())
        (c.root / name).mkdir(mode=0o700)
        for path in key, c.root / name:
            os.chown(path, USERS + i, USERS + i)
        c.start(name, [*as_user_of(name), T, "agent", "--etcd", c.url, "--key", key, "--name", name,
                       "--dir", c.root / name, "--listen", "127.0.0.1:0"])
    need(c("submit", c.graph, "--machines", 4, "--rate", 1000).returncode == 0, "submit")
    need(until(lambda: c.healthy() and c.saved() > 1000, 60), "it did not start")
    node = until(c.status)["nodes"][0]
    agent = c.procs[node["machine"]].pid
    limit = len(os.listdir(f"/proc/{agent}/task")) + 16
    command = [*as_user_of(node["machine"]), "prlimit", f"--pid={agent}", f"--nproc={limit}"]
    need(subprocess.run(command).returncode == 0, "prlimit")
    os.kill(node["pid"], 9)
    goal = c.saved() + 3000
    until(lambda: (c.status() or {}).get("state") == "failed" or c.saved() > goal, 90)
    seen = until(c.status)
    print(f"the run is {seen['state']}, on {seen['nodes'][0]['machine']} after {node['machine']}: {seen['failure']}")
    sys.exit(int(seen["outputs"][0]["saved"] <= goal))
