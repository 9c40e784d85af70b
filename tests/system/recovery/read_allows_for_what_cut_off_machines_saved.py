#!/usr/bin/env python3
"""checker/promises/PROMISES.md, R1: without --follow, exit 0 means that all that had been saved was printed.

Three machines have a whole graph with no feed, and its output. They and their reader are cut off from etcd and the coordinator, and go on, as P6 promises.
The others compute the output again, past the ceiling that the schedule gave, and there the run is stopped. A plain `read` there exited 0, though the first
reader had been given later rounds. Once the cut is mended, it must give them all."""
# Bug: 792
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    there = island(c)
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nmachine = "a0"\nparams = { seed = 1 }').replace('stage = "mix"', 'stage = "mix"\nmachine = "a0"'))
    agent_at(c, "boss", HERE, "--coordinate-only"); need(until(lambda: "now coordinates" in (c.root / "boss.log").read_text()), "no coordinator")
    far = {"a0", "a1", "a2"}
    for name in far: agent_at(c, name, THERE, pre=there)
    need(c("submit", c.graph, "--machines", 3, "--rate", 200).returncode == 0 and until(lambda: c.saved() > 100 and c.healthy(), 60), "not saved")
    for name in "b0", "b1": agent_at(c, name, HERE)
    with open(c.root / "followed", "wb") as file: c.start("reader", [*there, T, "read", *c.at, "out", "--follow"], stdout=file)
    followed = lambda: (c.root / "followed").stat().st_size // F
    need(until(lambda: followed() > 0 and (x := c.healthy()) and len(x["machines"]) == 6 and x["coordinator"] == "boss"
               and {*x["outputs"][0]["machines"], *(node["machine"] for node in x["nodes"])} == far, 60), "the three do not have it all")
    sh("ip", "link", "set", "near", "down")
    need(until(lambda: (x := c.status()) and set(x["outputs"][0]["machines"]) == {"b0", "b1"}, 90), "the output did not move")
    ceiling = followed() + 600; need(until(lambda: c.saved() > ceiling, 90), "it did not catch up")
    need(c("stop").returncode == 0, "stop"); time.sleep(3)
    given = followed(); need(until(lambda: followed() > given + 200), "the three did not go on")
    given, r = followed(), c("read", "out")
    print(f"{given} rounds had been saved and read; a plain read exits {r.returncode} with {len(r.stdout) // F}")
    if r.returncode == 0 and len(r.stdout) // F < given: sys.exit(1)
    sh("ip", "link", "set", "near", "up")
    need(r := until(lambda: (r := c("read", "out")).returncode == 0 and r, 90), "the end stays in doubt")
    sys.exit(int(r.stdout[:given * F] != (c.root / "followed").read_bytes()[:given * F]))
