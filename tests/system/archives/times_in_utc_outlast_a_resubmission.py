#!/usr/bin/env python3
"""docs/audits.md (C10): a time in UTC "goes by the schedule, provided that the run has only ever had one".

A live run is given `--retain` by submitting it again, as docs/alerts.md advises. Its schedule is untouched. But from then on `pin`, `read`, `audit` and `export` refuse every
time in UTC with "has not kept to one schedule", so a transient that is known by its time cannot be pinned. With `once` it is not submitted again.

timeline_of (cli/common/span_options.cpp) asks whether the run was ever submitted again, though run_requests.cpp keeps the origin when the clock and the last round are the same."""
# Bug: 743
# Cases: once
import sys
sys.dont_write_bytecode = True
import datetime
from support.lab import *

def utc(t): return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 1 }'))
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: c.saved() > 6000, 60), "not saved")
    span = ["--from", utc(time.time() - 2), "--to", utc(time.time() - 1)]
    before = c("pin", *span); need(before.returncode == 0, said(before))
    if "once" not in sys.argv: need(c("submit", c.graph, "--retain", 10**6).returncode == 0, "submit")
    after = c("pin", *span); print("before:", before.stdout, "after:", after.returncode, after.stdout, said(after))
    sys.exit(int(after.stdout != before.stdout))
