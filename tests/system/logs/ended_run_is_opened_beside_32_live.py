#!/usr/bin/env python3
"""A cluster "holds any number of runs, ended or under way" (INTERFACE.md). Ended runs "are read, exported, scrubbed, mended and drained like live ones"
(docs/runs.md), and "when a copy is lost or damaged another is made" (promise 2).

While 32 runs are under way, one that has ended is never opened. `read` hangs with no message, and the copy that a replaced disk had is never made again,
so disks that fail one at a time, however far apart, lose its input. docs/promises.md says that a reader "waits its turn", but no turn comes."""
# Bug: 125
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000; data = os.urandom(N * F); LIVE = int(sys.argv[1]) if sys.argv[1:] else 32
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", N, "--name", "old").returncode == 0, "submit")
    feed(c, data, 0); need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"]), "not done")
    need(c("submit", c.graph, "--rounds", 1, "--name", "other").returncode == 0, "submit"); need(c("stop", "--run", "other").returncode == 0, "stop")
    for i in range(LIVE): need(c("submit", c.graph, "--name", f"live{i}", "--rate", 10).returncode == 0, "submit")
    time.sleep(25)  # so that the scrub's turn is over, and it has closed
    c.kill("m2"); shutil.rmtree(c.root / "m2"); c.start("m2")
    copies = lambda: sum(any(f.stat().st_size >= N * F for f in log_files(c.root / m)) for m in c.machines)
    until(lambda: copies() == 3, 40); mended = copies() == 3
    print(f"up to 40 s after a disk was replaced, the ended run's feed has {copies()} copies; problems: {c.status()['problems']}")
    r = c("read", "--feed", "dish", "--run", "old", timeout=25); print(f"read: rc={r.returncode}, {len(r.stdout) // F} rounds, stderr: {said(r)!r}")
    sys.exit(int(not mended or r.stdout != data))
