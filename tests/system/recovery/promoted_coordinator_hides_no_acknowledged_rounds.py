#!/usr/bin/env python3
"""checker/promises/PROMISES.md, E5, and docs/runs.md: a run from before a recovery takes no input if two disks are missing, since they may have acknowledged rounds. Saved rounds never change.

Three workers, and an agent that only coordinates. The run is stopped. Two workers fail, so the operator restarts that agent without --coordinate-only, and resumes the run on it and the third.
Those two are then lost with etcd, and the first two return. After `recover`, and `forget` of the two that are gone, the feed takes other bytes for rounds that had been acknowledged,
the output gives other bytes for rounds that had been read, and status is clean. With `worker` that agent was a worker from the start, and the run rightly takes no input.
With `early` it is made a worker while all are still up.

Cause: the fix of 761. ClusterRecord::await_disk and give_up_disk (cluster/cluster_map.cpp) take it that a disk which had no work in the records that were heard has had none since."""
# Bug: 802
# Cases: early
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); c.agent("boss", post=[] if "worker" in sys.argv else ["--coordinate-only"])
    need(c("submit", c.graph, "--machines", 4, "--rate", "max").returncode == 0, "submit")
    common, first, second = (os.urandom(100 * F) for _ in "abc"); feed(c, common, 0)
    need(until(lambda: c.saved() >= 100 and c.healthy(), 60), "a clean status")
    need(c("stop").returncode == 0 and until(c.healthy, 60), "stop"); time.sleep(6)
    if "early" not in sys.argv: power_off(c, ["m0", "m1"])
    c.kill("boss"); c.agent("boss")
    if "early" in sys.argv: time.sleep(10); need(until(c.healthy, 60), "a clean status"); power_off(c, ["m0", "m1"])
    need(c("submit", c.graph, "--rate", "max").returncode == 0, "resume")
    feed(c, first, 100); need(until(lambda: c.saved() >= 200, 60), "the output did not go on")
    before = c("read", "out", "--to", 200).stdout; need(len(before) == 200 * F, "read")
    power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", "m0", "m1"]: c.start(name)
    need(c("recover", "--machines", 2, timeout=90).returncode == 0, "recover")
    for name in ["m2", "boss"]: r = c("forget", name); print("forget", name, r.returncode, said(r)); need(r.returncode == 0, "forget")
    r = c("submit", c.graph, "--rate", "max"); print("submit:", r.returncode, said(r))
    if r.returncode != 0: sys.exit(0)
    r = c("feed", "dish", "--from", 100, input=second, timeout=20); print("feed of other bytes:", r.returncode, r.stdout, said(r), (c.status() or {}).get("problems"))
    if r.returncode != 0: sys.exit(0)
    after = c("read", "out", "--to", 200); print("read exits", after.returncode, "and is", "the same" if after.stdout == before else "other than before", until(c.healthy, 20) and "with a clean status")
    sys.exit(1)
