#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1 and B15: failures are mended with no operator, and the system carries on rather than wait.

A client reaches every machine but a log's head, and the machines reach each other. A plain `read` could not learn where the log ends, and exited 1 after some minutes."""
# Bug: 794
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    there = island(c)
    agent_at(c, "boss", HERE, "--coordinate-only"); need(until(lambda: "now coordinates" in (c.root / "boss.log").read_text()), "no coordinator")
    address = {f"m{i}": f"10.77.0.{10 + i}" for i in range(3)}
    for name in address: sh("ip", "address", "add", address[name] + "/24", "dev", "near"); agent_at(c, name, address[name])
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    data = os.urandom(100 * F); feed(c, data, 0)
    members = lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3 and (x["inputs"][0]["machines"], x["events"][-1:])
    need(before := until(members, 60), "not healthy")
    sh(*there, "ip", "neighbour", "replace", address[before[0][0]], "lladdr", "02:00:00:00:00:01", "dev", "far")
    with open(c.root / "got", "wb") as file: reader = c.start("reader", [*there, T, "read", *c.at, "--feed", "dish"], stdout=file)
    until(lambda: reader.poll() is not None, 30); got = (c.root / "got").read_bytes()
    print("read:", reader.returncode, len(got) // F, (c.root / "reader.log").read_text())
    need(reader.returncode != 0 or members() == before, "a busy host has had the head moved")
    sys.exit(int(reader.returncode != 0 or got != data))
