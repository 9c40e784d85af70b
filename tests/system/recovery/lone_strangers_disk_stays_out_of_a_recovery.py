#!/usr/bin/env python3
"""docs/runs.md: "An agent whose folder is another cluster's says `this folder has the runs of another cluster`, changes nothing, and exits."

170, when the machine that was tried out alone is there while etcd is empty. `recover` takes its run in, and starts the stranger's graph. With `etcd-kept` it is refused.

PlanFiles::is_stranger_to (agent/folder/plan_files.cpp) refuses it only once the cluster is established, and by then the recovery knows its disk."""
# Bug: 590
# Cases: etcd-kept
from support.lab import *

with Lab() as test, Lab() as c:
    test.cluster(0); test.agent("spare"); test("submit", test.graph, "--name", "trial", "--synthetic", 1, "--wait", 5)
    need(until(lambda: list((test.root / "spare").glob("plans/*.plan"))), "the trial left no plan"); power_off(test)
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); feed(c, os.urandom(100 * F), 0); power_off(c)
    if sys.argv[1:] != ["etcd-kept"]: shutil.rmtree(c.root / "etcd")
    (test.root / "spare").rename(c.root / "spare")
    for name in ["etcd", *c.machines]: c.start(name)
    c.agent("spare"); time.sleep(3); r = c("recover", "--machines", 3); need(r.returncode == 0, r.stderr); time.sleep(3)
    need(listed := until(lambda: runs(c)), "runs"); print(listed); sys.exit(int("trial" in listed))
