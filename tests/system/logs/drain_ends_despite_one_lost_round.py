#!/usr/bin/env python3
"""Promise (P13, S8, S3): every command ends once faults have, and `drain` returns when nothing depends on the machine.

One round of an ended run's feed has decayed on all three disks, and status says so. Some time later a fourth machine is added, and m0 is drained. All that m0 can still give
is copied, yet `drain` says "still needed" for ever. The only way out is to delete the run, with its 5,999 sound rounds. With `sound` nothing decays, and it ends at once.

A segment with a lost round is never Survey::is_full, so is_needless (coordinator/logs/segment_steering.cpp) never strikes the drained holder off, and the run relies on it."""
# Bug: 752
# Cases: sound
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max", "--rounds", 6000).returncode == 0, "submit"); feed(c, os.urandom(6000 * F), 0)
    need(until(lambda: (x := c.healthy()) and x["state"] == "done", 60), "not done"); time.sleep(2)
    if "sound" not in sys.argv:
        for m in c.machines: c.sig(m, signal.SIGSTOP)  # Or the scrub may mend one copy from the next before that is damaged.
        for m in c.machines: flip(log_files(c.root / m)[0], 100 * (F + 8) + 50)
        for m in c.machines: c.sig(m, signal.SIGCONT)
        need(c("read", "--feed", "dish").returncode == 1, "the round is still there")
    c.agent("m3"); time.sleep(5); r = c("drain", "m0", timeout=40)
    print("drain:", r.returncode, said(r)[-50:], "problems:", c.status()["problems"], "bytes on m3:", bytes_in(log_files(c.root / "m3")))
    sys.exit(int(r.returncode == "timeout"))
