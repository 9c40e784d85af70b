#!/usr/bin/env python3
"""Promise (S11, B14): a pin keeps its span, "whatever --retain says".

`tidelock run --retain 4000` loses its power just after a transient. Its rounds are well within the last 4,000, and `read --dir` gives them. A quarter of a minute later the
operator runs `pin --dir` on them. That starts the folder's cluster, the paused run races to catch up with its schedule, and trimming often deletes the span before the pin is
asked for. `pin` exits 2, and the rounds that were there when it was typed are gone for good. `audit --dir` and a `delete --dir` that is refused do the same.
With `stopped`, the run is stopped first, and the pin holds.

AnyCluster (cli/common/any_cluster.hpp) holds a run back only for `stop`. For every other command it starts the agents, and waits for a recovery check, with the run going."""
# Bug: 746
# Cases: stopped
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.run("--retain", 4000); need(until(lambda: c.saved() > 12000, 60), "not saved")
    end = c.saved(); c.kill("run"); time.sleep(15)
    span = ["--from", end - 1500, "--to", end - 1000]
    before = c("read", "out", *span); need(len(before.stdout) == 500 * F, said(before))
    for attempt in range(5):  # It is a race, so each try has a copy of the folder.
        c.at = ["--dir", str(c.root / f"try{attempt}")]; copy(c.dir, c.at[1])
        if "stopped" in sys.argv: need(c("stop").returncode == 0, "stop")
        pin, after = c("pin", *span), c("read", "out", *span)
        print("pin:", pin.returncode, said(pin), "| read:", after.returncode, len(after.stdout) // F, "of 500 rounds;", said(after))
        if pin.returncode != 0 or after.stdout != before.stdout: sys.exit(1)
