#!/usr/bin/env python3
"""If every copy of some output is erased it is computed again, also in a run that has ended. docs/promises.md: only "with neither a feed nor a schedule" is there no
bound for a run that is stopped meanwhile.

103, in a run with a schedule and no feed. The output's three disks are replaced, and the run is stopped at once. The output stays closed and is never computed again,
and `read` gives nothing. With `no-stop` it comes back.

RunSteering::remedy_for (coordinator/runs/run_steering.cpp) lets a run that has ended catch up only if the output is fed."""
# Bug: 587
# Cases: no-stop
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(x := until(lambda: c.saved() > 6000 and c.healthy(), 60), "not saved")
    gone, saved = x["outputs"][0]["machines"], x["outputs"][0]["saved"]; power_off(c, gone)
    for m in gone: shutil.rmtree(c.root / m); c.start(m)
    if sys.argv[1:] != ["no-stop"]: need(c("stop").returncode == 0, "stop")
    until(c.healthy, 30); r = c("read", "out", timeout=20)
    print(f"read: rc={r.returncode}, {len(r.stdout) // F} rounds, and {saved} were saved; problems: {c.status()['problems']}")
    sys.exit(int(r.returncode != 0 or len(r.stdout) < saved * F))
