#!/usr/bin/env python3
"""Promise (S2, promise 2, B15): if every copy of some output is damaged, erased or away, it is computed again from the logged
input, also in a run that has ended.

Steps: a run ends, and is replayed from round 0. One round of the replay's output is damaged on each disk. The run that it
repeats is whole. `read` exits 1 with "has lost every copy" for good. The same `replay` command, which "watches or resumes" it,
exits 0 and mends nothing. With the argument `original`, the damage is to the first run's output, which is computed again."""
# Bug: 523
import sys
sys.dont_write_bytecode = True
from support.lab import *

RUN = "g" if "original" in sys.argv else "r"
with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rounds", 3000).returncode == 0, "submit")
    need(c("feed", "dish", input=os.urandom(3000 * F)).returncode == 0, "feed")
    need(until(lambda: c.status()["state"] == "done"), "not done")
    need(c("replay", "--name", "r").returncode == 0, "replay")
    saved = c("read", "--run", RUN, "out").stdout; need(len(saved) == 3000 * F, "read")
    run = next(x["run"] for x in json.loads(c("runs", "--json").stdout) if x["name"] == RUN)
    frame, damaged = saved[400 * F:401 * F], 0
    for path in c.root.glob(f"m*/runs/{run}/logs/*"):
        if (at := path.read_bytes().find(frame)) < 0: continue
        with open(path, "r+b") as file: file.seek(at); file.write(bytes([frame[0] ^ 1])); damaged += 1
    need(damaged >= 2, "no copy was found")

    is_back = lambda: c("read", "--run", RUN, "out", timeout=20).stdout == saved
    if until(is_back, 15): sys.exit(0)
    print("problems:", status(c, RUN)["problems"])
    print("the same replay command exits", c("replay", "--name", "r").returncode)
    if until(is_back, 10): print("and has mended it, which should not have needed an operator")
    print("the run that it repeats:", c("audit", "--run", "g").stdout.decode().splitlines()[:1])
    sys.exit(1)
