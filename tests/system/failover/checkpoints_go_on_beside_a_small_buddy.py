#!/usr/bin/env python3
"""docs/promises.md: a machine that runs short of memory is waited for, status names it and what it lacks, and then the work goes to others.

A node has a state of 128 MiB. The machine after its own runs no node, and has too little memory for a copy of that (`ulimit -d`); the third has plenty. The second copy of each snapshot is
asked of the small machine for ever, so no checkpoint is ever held. --retain trims nothing, until the disks are full, a failure replays the whole run, and status is clean.
With `enough` the limit is larger, and the run is trimmed.

buddies_of (coordinator/checkpoints/cut_keeper.cpp) always names the next machine, and BundleReceiver's "a bundle too large for this machine" is no shortage: the request is just made again."""
# Bug: 706
# Cores: 4
import sys
sys.dont_write_bytecode = True
from support.lab import *

limit = (2048 if sys.argv[1:] == ["enough"] else 120) << 20
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", 'seed = 1, pages = 32768 }\nmachine = "m0"').replace('"input"', '"input"\nmachine = "m0"').replace("rate = 2000", "rate = 200"))
    c.cluster(0)
    for i in range(3):
        c.agent(f"m{i}", pre=["prlimit", f"--data={limit}", f"--stack={512 << 10}"] * (i == 1))
        need(until(lambda: (x := c.status()) and len(x["machines"]) > i, 60), "an agent did not join")
    r = c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--retain", 200, "--checkpoint-every", 1000000); need(r.returncode == 0, r.stderr)
    trimmed = until(lambda: time.sleep(.5) or ((x := c.status()) and x["outputs"][0]["first"] > 0), 60); x = c.status()
    need(trimmed or c.procs["m1"].poll() is None, "the small agent has exited")
    print(f"{x['outputs'][0]['saved']} rounds are saved, from {x['outputs'][0]['first']} on; problems: {x['problems']}; small agent: {c.procs['m1'].poll()}")
    sys.exit(int(not trimmed))
