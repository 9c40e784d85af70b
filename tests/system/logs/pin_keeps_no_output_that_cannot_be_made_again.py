#!/usr/bin/env python3
"""Promise 2: output that has lost every copy is computed again, also within a pin.

A recording with --retain has a pin that trimming has passed. Every copy of its output is erased, and no input.

Right: all that status lists as pinned comes back, and status is clean. Seen: the first rounds of that are called lost
for as long as the pin stands, and `drain` exits 1. With --control the pin begins at round 0."""
# Bug: 1909
import sys

from support.lab import Lab, log_files, need, power_off, said, until

with Lab() as c:
    c.cluster(4)
    options = ["--rate", 1000, "--checkpoint-every", 500, "--retain", 4000, "--synthetic", 1, "--machines", 4]
    need(c("submit", c.graph, *options[:4], *options[6:]).returncode == 0, "submit")
    need(until(lambda: c.saved() > 2600 and c.healthy(), 60), "not saved")
    need(c("pin", "--from", 0 if "--control" in sys.argv else 1700, "--to", 2600).returncode == 0, "pin")
    need(c("submit", c.graph, *options).returncode == 0, "retain")
    need(until(lambda: (x := c.healthy()) and x["inputs"][0]["first"] > 4000, 60), "not trimmed")

    power_off(c, c.machines)
    for machine in c.machines:
        for file in log_files(c.root / machine, 1):
            file.unlink()
        c.start(machine)
    need(end := until(c.saved), "no status")
    need(until(lambda: (x := c.status()) and x["outputs"][0]["first"] > end + 2000, 90), "it did not go on")
    is_clean = until(c.healthy, 30)
    seen = until(c.status)
    drained = c("drain", seen["outputs"][0]["machines"][0], timeout=30)
    print(f"{seen['problems']}; pinned {seen['outputs'][0]['pinned']}; drain: {drained.returncode} {said(drained)}")
    sys.exit(int(not is_clean))
