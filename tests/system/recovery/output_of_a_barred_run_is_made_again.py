#!/usr/bin/env python3
"""Promise 2: if all copies of an output "are damaged, erased or away, the rounds are computed again from the logged input, also in a run that has
ended". docs/runs.md, once disks that are gone for good have been forgotten: "The run can then be read to its end, and exported." A run has ended, and
then three machines of six are lost, with etcd. They had its output; all its input is left. The output is never computed again, and `read` and
`export` wait for ever. KEEP_ETCD=1 is the control: the same machines are lost, and the output comes back."""
# Bug: 178
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 2000
with Lab() as c:
    c.cluster(6); need(c("submit", c.graph, "--machines", 6, "--rounds", N).returncode == 0, "submit"); data = os.urandom(N * F)
    need(c("feed", "dish", input=data).returncode == 0 and until(lambda: (x := c.healthy()) and x["state"] == "done"), "not done"); time.sleep(3)
    before = c("read", "out").stdout; need(len(before) == N * F and c.healthy(), "read"); gone = c.status()["outputs"][0]["machines"]
    lose_etcd = not os.environ.get("KEEP_ETCD")
    for name in gone + ["etcd"] * lose_etcd: c.sig(name, signal.SIGKILL)
    for m in gone: c.kill(m)
    if lose_etcd:
        empty_etcd(c); need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended"); need(c("recover", "--machines", 3).returncode == 0, "recover")
    for m in gone: need(until(lambda: c("forget", m).returncode == 0), "forget")
    need(c("read", "--feed", "dish", timeout=30).stdout == data, "the input is not whole")
    r = c("read", "out", timeout=60); print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {N} rounds {r.stderr}; problems: {c.status()['problems']}")
    sys.exit(int(r.returncode != 0 or r.stdout != before))
