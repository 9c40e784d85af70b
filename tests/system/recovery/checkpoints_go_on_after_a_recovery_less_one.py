#!/usr/bin/env python3
"""docs/runs.md: after `recover`, one absent disk among five does not hold the runs up; an output whose end cannot be shown is computed again.

A run with --retain is fed in bursts. The power fails; etcd's data and one machine, which had a copy of the output, are gone. After `recover` the feed goes on, but the graph never does:
status says that no machine has a checkpoint, though two have it on disk, all input since is there, and two disks have the output beyond it. With `keep-all` there is no --retain, and it goes on.
With `etcd-intact` only the machine is gone, and the power fails just after a burst, before etcd's note has caught up; that depends on timing.

CutKeeper::assess allows a cut only if the output is known to be committed up to it. With etcd's note gone, that is the commit mark of the last records, which is a batch behind.
RunSteering::remedy_for then sees no cut to replay from, and so never closes the tail, which is the only thing that would raise the count."""
# Bug: 707
# Cases: etcd-intact
import sys
sys.dont_write_bytecode = True
from support.lab import *

B, case = 24, sys.argv[1:]; data = os.urandom(100 * B * F)
with Lab() as c:
    c.graph.write_text(GRAPH.replace("rate = 2000\n", "")); c.cluster(5)
    r = c("submit", c.graph, "--machines", 5, *["--retain", 10] * (case != ["keep-all"])); need(r.returncode == 0, r.stderr); need(until(c.healthy, 60), "not healthy")
    end = 0
    for _ in range(4): end = feed(c, data[end * F:(end + B) * F], end); time.sleep(1)
    time.sleep(4 + random.random()); need(x := until(c.healthy, 60), "not healthy"); print([(l["first"], l.get("saved", l.get("acked"))) for l in x["inputs"] + x["outputs"]])
    gone = x["outputs"][0]["machines"][-1]
    if case == ["etcd-intact"]: end = feed(c, data[end * F:(end + B) * F], end); time.sleep(.4)  # A status would write the count to etcd.
    power_off(c); c.start("etcd") if case == ["etcd-intact"] else empty_etcd(c)
    for m in c.machines:
        if m != gone: c.start(m)
    time.sleep(3)
    if case != ["etcd-intact"]: r = c("recover", "--machines", 4, timeout=60); print("recover:", r.returncode, said(r))
    if case != ["etcd-intact"]: need(c("forget", gone).returncode == 0, "forget")  # The others have restarted, so the run would wait for it.
    r = c("feed", "dish", "--from", end, input=data[end * F:], timeout=30); print("feed:", r.returncode, said(r)); need(r.returncode == 0, "the feed did not go on")
    went_on = until(lambda: c.saved() >= 100 * B, 40)
    print(f"saved {c.saved()} of {100 * B}; checkpoints:", {m: sorted(p.name.split("-")[0] for p in (c.root / m).glob("runs/*/*/*.cut")) for m in c.machines if m != gone}, c.status()["problems"])
    sys.exit(int(not went_on))
