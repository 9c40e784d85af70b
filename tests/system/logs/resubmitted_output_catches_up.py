#!/usr/bin/env python3
"""The brief (B15): "Other data may be recomputed, so carry on without it instead of waiting." Among five machines any two may be lost.

103 again, after the live run has been submitted once more with the same rate, only to give it a `--retain`. Two machines that hold its output, which has no feed,
are replaced. The output is computed again far past anything that it can have saved, but for the rest of the run every plain `read` and `export` exits 1, and status
is never clean. With `once` it is not submitted again, and all is well.

ceiling_from_schedule (coordinator/logs/catch_up.cpp) gives no ceiling for a tail that was opened before the latest submission, though that left the schedule as it was."""
# Bug: 744
# Cases: once, other-rate
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(until(lambda: c.saved() > 4000 and c.healthy()), "not saved")
    if "once" not in sys.argv: need(c("submit", c.graph, "--retain", 10**7, *["--rate", 2500] * ("other-rate" in sys.argv)).returncode == 0, "submit")
    time.sleep(2); lost, before = c.status()["outputs"][0]["machines"][:2], c.saved()
    for m in lost: c.sig(m, signal.SIGKILL)
    for m in lost: c.kill(m); shutil.rmtree(c.root / m); c.start(m)
    need(until(lambda: c.saved() > before + 4000), "the output did not go on")
    ok = until(c.healthy, 45); status, read = c.status(), c("read", "out")
    print(f"{before} were saved when {lost} were replaced, and {status['outputs'][0]['saved']} are now; problems: {status['problems']}; read exits {read.returncode}")
    sys.exit(int(not ok or read.returncode != 0))
