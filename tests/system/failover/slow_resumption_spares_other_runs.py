#!/usr/bin/env python3
"""A run may be resumed with another `--rate` (INTERFACE.md), and "the graph runs ... while two machines that take work are up" (docs/promises.md).

A run that has got to round R is resumed at a rate below R / 2.3e9. After a 12-hour night that is `--rate 0.3`; here R is small, so the rate
is too. From then on no agent can hear any coordinator, so every other run of the cluster rewinds every 3 s and never gets a checkpoint.
Status shows no problem, and neither `stop` nor a restart of the agents helps."""
# Bug: 191
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rate", "max", "--rounds", 300000).returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["state"] == "done", 60), "not done")
    need(c("submit", c.graph, "--name", "live", "--synthetic", 1).returncode == 0, "submit")
    r = c("submit", c.graph, "--synthetic", 1, "--rate", 0.0001, "--rounds", 400000, timeout=20); print("the slow resumption: rc", r.returncode, r.stderr)
    time.sleep(3); print("stop: rc", c("stop", "--run", "g", timeout=20).returncode)
    def live():
        r = c("status", "--json", "--run", "live", timeout=15); return json.loads(r.stdout) if r.returncode == 0 else None
    time.sleep(20); a = until(live); time.sleep(30); b = until(live); need(a and b, "no status")
    saved, rewinds = b["outputs"][0]["saved"] - a["outputs"][0]["saved"], b["rewinds"] - a["rewinds"]
    refusals = sum((c.root / f"{m}.log").read_text().count("an absurd") for m in c.machines)
    print(f"in 30 s with no fault, the other run saved {saved} rounds of 60,000 and rewound {rewinds} times; problems: {b['problems']}")
    print("agents logged 'lost the coordinator: an absurd schedule'", refusals, "times")
    sys.exit(int(saved < 20000 or refusals > 0))
