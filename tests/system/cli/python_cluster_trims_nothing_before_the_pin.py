#!/usr/bin/python3
"""Promise (S10, S11, B14; bugs 746 and 753): a pin keeps its span "whatever --retain says", and nothing more is deleted once it is `all`.

`tidelock run --retain 4000` loses its power just after a transient, whose rounds `read --dir` gives. Later a script opens the folder with Python's LocalCluster, and at once
pins them, or with `submit` resumes the run with retain="all". The paused run has raced on meanwhile, and the span is gone. With `stopped`, the run is stopped first, and it holds.

Cause: BackgroundCluster (python/native/client.cpp) starts the agents at once, and without hold_trims, unlike `run` and the commands."""
# Bug: 854
# Cases: submit, stopped
import sys
sys.dont_write_bytecode = True
from support.lab import *
sys.path.insert(0, str(Path(T).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.run("--retain", 4000); need(until(lambda: c.saved() > 12000, 60), "not saved")
    end = c.saved(); c.kill("run"); time.sleep(15)
    span = ["--from", end - 1500, "--to", end - 1000]
    before = c("read", "out", *span); need(len(before.stdout) == 500 * F, said(before))
    for attempt in range(5):  # It is a race, so each try has a copy of the folder.
        c.at = ["--dir", str(c.root / f"try{attempt}")]; copy(c.dir, c.at[1])
        if "stopped" in sys.argv: need(c("stop").returncode == 0, "stop")
        with tidelock.LocalCluster(c.at[1]) as cluster:
            try: cluster.submit(c.graph, retain="all") if "submit" in sys.argv else cluster.pin(end - 1500, end - 1000)
            except tidelock.BadInput as refusal: print(refusal)
        after = c("read", "out", *span); print("read:", after.returncode, len(after.stdout) // F, "of 500 rounds;", said(after))
        if after.stdout != before.stdout: sys.exit(1)
