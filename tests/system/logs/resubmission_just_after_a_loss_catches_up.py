#!/usr/bin/env python3
"""The brief (B15): "Other data may be recomputed, so carry on without it instead of waiting." Among five machines any two may be lost.

744 with its steps the other way round. Two machines that hold an output with no feed, its head among them, are replaced, and at that moment the run is submitted with another
rate. The output is computed again far past anything that it can have saved, but status is never clean, and a plain `read` exits 1. With `same-rate` all is well.

The submission drops the old schedule before the tail has been abandoned, so ceiling_from_schedule (coordinator/logs/catch_up.cpp) never bounds it. Nor does ceiling_from_barrier."""
# Bug: 815
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(x := until(lambda: c.saved() > 4000 and c.healthy(), 60), "not saved")
    lost, before = x["outputs"][0]["machines"][:2], c.saved(); power_off(c, lost)
    for m in lost: shutil.rmtree(c.root / m); c.start(m)
    need(c("submit", c.graph, "--rate", 2000 if "same-rate" in sys.argv else 2500).returncode == 0, "submit")
    need(until(lambda: c.saved() > before + 4000, 60), "the output did not go on")
    ok = until(c.healthy, 30); status, read = c.status(), c("read", "out", timeout=30)
    print(f"{before} were saved when {lost} were replaced, and {status['outputs'][0]['saved']} are now; problems: {status['problems']}; read exits {read.returncode}")
    sys.exit(int(not ok or read.returncode != 0))
