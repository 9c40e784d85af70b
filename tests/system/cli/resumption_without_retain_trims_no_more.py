#!/usr/bin/env python3
"""Promise (S10): without `--retain`, or once it is `all`, nothing more is deleted.

`tidelock run --retain 4000` is killed, and its folder loses etcd. The run is resumed with `--retain all`, to keep what is left. Often more rounds are
deleted first. With `with-etcd` the folder is whole, and none are.

`run` (cli/observe/run.cpp) gives its order before the agents start only if etcd has the run. Otherwise the recovery lets the run go on under the old retention."""
# Bug: 753
# Cases: with-etcd
import sys
sys.dont_write_bytecode = True
import re
from support.lab import *

with Lab() as c:
    def first(): r = c("read", "out"); need(found := re.search(r"starts at round (\d+)", said(r)), said(r)); return int(found[1])
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.run("--retain", 4000); need(until(lambda: (x := c.status()) and (o := x["outputs"][0])["first"] > 0 and o["saved"] - o["first"] > 6000, 60), "not saved")
    end = c.saved(); c.kill("run"); time.sleep(10); before = first()
    for attempt in range(15):  # It is a race, so each try has a copy of the folder.
        c.at = ["--dir", str(c.root / "try")]; copy(c.dir, c.at[1])
        if "with-etcd" not in sys.argv: shutil.rmtree(c.root / "try" / "etcd")
        r = c("run", c.graph, "--retain", "all", "--rounds", end + 10000); need(r.returncode == 0, said(r))
        if first() != before: print(f"try {attempt}: the output began at round {before}, and now at {first()}"); sys.exit(1)
