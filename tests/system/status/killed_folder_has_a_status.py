#!/usr/bin/env python3
"""`read`, `status` and `runs` work with `--dir` after the cluster has stopped.

`tidelock run` is killed, as by a power cut, the first time that it runs. `read` and `runs` then work on the folder, but `status` exits 1, so nothing says how far the feed was acknowledged,
or whether the folders have every copy. With `interrupted` it is stopped by Ctrl-C, and status works.

load_last_status (linux/cluster/last_status.cpp) refused a run that had not ended unless `run` had left a status behind, though FolderSurvey can do without one."""
# Bug: 903
# Cases: interrupted
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 500; data = os.urandom(N * F)
with Lab() as c:
    run = c.run("--rounds", 10**6); feed(c, data, 0)
    run.send_signal(signal.SIGINT if sys.argv[1:] else signal.SIGKILL); run.wait()
    need(until(lambda: all(sp.run(["flock", "-n", folder, "true"]).returncode == 0 for folder in [c.dir, *c.dir.glob("m?")]), 60), "the cluster does not end")
    need(c("read", "--feed", "dish").stdout == data and runs(c), "read and runs")
    r = c("status", "--json"); print("status:", r.returncode, said(r))
    sys.exit(int(r.returncode != 0 or json.loads(r.stdout)["inputs"][0]["acked"] != N))
