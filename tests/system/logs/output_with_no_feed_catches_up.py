#!/usr/bin/env python3
"""docs/promises.md: while an output with no feed and no last round is being computed again a plain `read` exits 1, and "that lasts until all its
machines are back". The brief: "Other data may be recomputed, so carry on without it instead of waiting."
Of five machines, two that hold such an output are replaced, as README.md allows. All are back at once, and the output is computed again far past
anything that it can have saved. But for the rest of the run every plain `read` and `export` exits 1, and status is never clean. Only `seal` ends that."""
# Bug: 103
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(until(lambda: c.saved() > 4000 and c.healthy()), "not saved")
    lost, before = c.status()["outputs"][0]["machines"][:2], c.saved()
    for m in lost: c.sig(m, signal.SIGKILL)
    for m in lost: c.kill(m); shutil.rmtree(c.root / m); c.start(m)
    need(until(lambda: c.saved() > before + 4000), "the output did not go on")
    ok = until(lambda: c.healthy(), 45)
    os.environ["XDG_CONFIG_HOME"] = str(c.root)
    status, read, export = c.status(), c("read", "out"), c("export", c.root / "archive", "--quick")
    print(f"{before} were saved when {lost} were replaced, and {status['outputs'][0]['saved']} are now; {sum(m['up'] for m in status['machines'])} machines are up")
    print("problems:", status["problems"]); print("read exits", read.returncode, read.stderr.decode().strip()); print("export exits", export.returncode)
    sys.exit(int(not ok or read.returncode != 0))
