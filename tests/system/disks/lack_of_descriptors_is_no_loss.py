#!/usr/bin/env python3
"""docs/promises.md: "`read --follow` waits through any failure."

A follower is part of the way through a feed when the agents have no free descriptor for some seconds. No disk is
harmed.

Right: it waits, and then prints the rest. Seen: it exits 1 with "feed dish has lost every copy of rounds ...", and
a later read gets them all. With --control the agents keep their descriptors."""
# Bug: 1402
import os
import resource
import subprocess
import sys
import threading

from support.lab import F, GRAPH, Lab, T, feed, need, until

ROUNDS = 300_000

with Lab() as c:
    c.graph.write_text(GRAPH.replace("rate = 2000", "rate = 50000\n").replace("[defaults]", "[defaults]\nbound = 4096"))
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    data = os.urandom(F * ROUNDS)
    feed(c, data, 0)
    need(until(lambda: c.saved() >= ROUNDS and c.healthy(), 120), "the run did not get through its input")
    reader = c.start("reader", [T, "read", *c.at, "--feed", "dish", "--follow", "--to", ROUNDS], stdout=subprocess.PIPE)
    parts = [reader.stdout.read(1 << 20)]

    usual = resource.prlimit(c.procs["m0"].pid, resource.RLIMIT_NOFILE)

    def allow(descriptors):
        for machine in c.machines:
            resource.prlimit(c.procs[machine].pid, resource.RLIMIT_NOFILE, (descriptors, usual[1]))

    allow(usual[0] if "--control" in sys.argv else 3)
    rest = threading.Thread(target=lambda: parts.append(reader.stdout.read()), daemon=True)
    rest.start()
    rest.join(12)
    allow(usual[0])
    rest.join(60)
    until(lambda: reader.poll() is not None, 5)
    got = b"".join(parts)
    print(f"the follower exits {reader.poll()} after {len(got) // F} rounds:", (c.root / "reader.log").read_text())
    until(c.healthy, 60)
    print("a later read is whole:", c("read", "--feed", "dish").stdout == data)
    sys.exit(int(reader.poll() != 0 or got != data))
