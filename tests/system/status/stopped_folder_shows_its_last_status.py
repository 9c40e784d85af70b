#!/usr/bin/env python3
"""A false status. docs/runs.md: for a folder whose cluster is not running, "`runs`, `status`, `read` and `export` read the folder directly".
A run ends after 1000 rounds, is resumed for 9000, takes 3000, and `tidelock run` is killed. `status --dir` then exits 0 with the status of the
first night: state "done", 1000 acknowledged, no problem. `runs` says that it is running, and `read --feed` gives 3000."""
# Bug: 100
import sys
sys.dont_write_bytecode = True
from support.lab import *

data = os.urandom(3000 * F)
with Lab() as c:
    run = c.run("--rounds", 1000); c("feed", "dish", input=data[:1000 * F]); need(run.wait(60) == 0, "the first night did not end")
    c.run("--rounds", 9000); need(c("feed", "dish", "--from", 1000, input=data[1000 * F:]).returncode == 0, "feed")
    need(until(lambda: c.saved() >= 3000), "not saved")
    c.kill("run"); time.sleep(2)
    status, runs, fed = c.status(), json.loads(c("runs", "--json").stdout), c("read", "--feed", "dish").stdout
    print(f"runs: {runs[0]['state']}; read --feed: {len(fed) // F} rounds")
    print("status:", status and f"{status['state']}, acked {status['inputs'][0]['acked']}, saved {status['outputs'][0]['saved']}, problems {status['problems']}")
    sys.exit(int(bool(status) and (status["state"] == "done" or status["inputs"][0]["acked"] < 3000)))  # To refuse would be honest too.
